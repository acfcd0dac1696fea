# One server process for a network namespace

## Problem

Sockets and conntrack belong to a namespace, but each interface had its own process, flow locks, firewall verdicts and held completions. A flow that a
router spread over two interfaces was shown to the rules twice, and could be reset or accepted twice (S12). The replay set alone was shared: a start searched all of the kernel's
maps by name, waited for simultaneous starts, and linked a second set after an upgrade. With three interfaces it still lost records (S3).

## Decision

`interface` is a list. One program with one set of maps is attached to each, so both rows have no cause left.

| What differs by interface | How |
|---|---|
| Link header size | A table of 8, read once for each packet. |
| Where a held completion is submitted | Four unused bytes of the deferral's origin name its interface, so the queue's layout is unchanged. |
| Self-test and host checks | One for each interface. A service gets the lowest policy. |
| XDP | One program for each interface, with its position as a constant. It answers only if the route leaves by that interface. |

| Option | Verdict |
|---|---|
| Keep the processes, and share every map | Needs the search for each map, and one reader for the queue anyway. |
| A policy for each interface and service | A spread flow would again meet two decisions, and the settings' released layout would change. |
| Detach an interface that has left the list | Resets its handshakes without a drain. The start is refused instead, which also stops a half-converted host of two units. |
| A lock with a fixed name | Would not exclude a process of release 0.3. The TAP device stays the lock, and a start looks for any other. |

## The replay memory after a forced detach

Without the search, a new start must still find it, or a copy of a served request is served again.

| Option | Verdict |
|---|---|
| A file, a pinned map or a program on `lo` | Someone must delete 32 MB later. |
| **A closed loopback socket, as before, whose mark is the id of the filter that holds the memory** | Linux frees it on time, and one socket dump of this namespace finds it. |

The lease no longer reaches the end of a cookie's life, so the socket's lifetime is three slots, whose length follows from the slot's number.

## Costs

- All interfaces have the same services, and a missing interface keeps the process from starting.
- An upgrade from several processes keeps the held completions of the first interface only.
- Memory that release 0.3 retained after a forced detach is not found.
