# A server's start, and the RTNL lock

## Problem

A first start created one map of 76 MB, during which Linux does not reschedule, so BFD expired on that host. Every start verified the
steering program twice. And the self-test missed its 3 s while other processes held the RTNL lock.

## Maps and verification

Four alternated starts under `strace`, on two busy CPUs:

| | Before | After |
|---|---|---|
| Longest `BPF_MAP_CREATE`, which only the shards change | 3, 18, 130 and 213 ms | 7, 9, 9 and 11 ms |
| All `BPF_PROG_LOAD`, which the relays change | 410 to 482 ms | 233 to 294 ms |

The replay set, the history and the held segments are now shards of 2 MiB, with the code that the [filter](filter-lease.md) had. A BPF arena
would allocate on demand, but Debian 12's libbpf lacks it. The released version's maps were never reused, so its upgrade is unchanged.

The second copy of the program existed because tcx can neither move a program nor attach it twice.

| Option | Verdict |
|---|---|
| Load the copy when it is needed | The process has dropped the capabilities by then. |
| One tail call at the head of the list | My first version. While both are attached, a packet is steered twice, as it was with the copy: a reconstructed SYN is then taken for a client's. |
| **A relay at each position, and a per-CPU flag between them** | Chosen. The steering program pays nothing. |

Linux empties a program array when its process ends. A process that dies during a move, which is four system calls, therefore leaves stock
Linux until its restart. The maps are bound to the relays, so that the restart can find them. That case was not tested.

## The RTNL lock

Each round of the supervisor queried the tcx list and read the link, and both wait for that lock. So did `getifaddrs`, the routes, and the
search for a failure's cause. A second thread now makes those calls, and the self-test uses its last report. Addresses are dumped one family at
a time, which takes no lock. Through five obstacles, `strace` showed no rtnetlink request in the self-test's thread but `RTM_GETROUTE` and `RTM_GETADDR`.

The test stops the second thread with ptrace, because holding the real lock would stall every other test. The first attachment, a new macvlan
or route, and the name of an ingress shaper still wait for the lock.

## The life cycle in 0.4.0

The steering program stays first in the interface's tcx list, and later programs see what it passes. `src/server/abi/stage.hpp` draws a completion's stages.

| Event | Effect |
|---|---|
| First start | The interface stays stock Linux until the keyring has been read. |
| The process stops, pauses or refuses its configuration | Connections open as before until the lease ends, or [wait for the restart](../docs/firewalls.md#without-the-process) if the firewall has changed. systemd restarts a failed process after 0.1 s. Meanwhile no self-test runs, and the keyring is not read. |
| The lease ends | Linux answers SYNs with its own numbers, from 1 s before the end. Sessions continue. A segment that fits no socket and has no cookie of Linux is dropped, not reset, so a filter's clients wait for the restart. The first 8,000 or so are queued, which serves clients that wait for a greeting. |
| Restart, upgrade or rollback | Each interface's program is replaced atomically. The new one keeps the lease, the replay memory, the held and queued completions and the services' policies. |
| A second process starts in the network namespace | It exits with status 1. So does one whose list lacks an interface that still has the program: `detach` first. |
| An interface is deleted and created again, or the process's TAP device is deleted or renamed | The process exits with status 1, and systemd restarts it. |
| `syntick server detach --interface eth0` | Returns all of that server's interfaces to stock Linux. The process exits with status 0. |

The only file is the [record of the last keyring](../docs/keyring.md#sources). Nothing is pinned, and a reboot clears all other state.

`detach` first issues no cookies until those that it issued or accepted have expired, and for at least 120 s: by default 130 to 270 s. `--drain-time-s` sets a fixed
time instead. If a cookie still opens a connection after 60 s, or after
half of the fixed time, or in the last second of a lease that no process renews, a filter is in the path: the command restores the service and exits with status 1. `--force`
waits up to 5 s for the handshakes that Linux has answered, and Linux then resets every other one that holds a cookie. `--dry-run` says whether anything is attached.

After `--force` or `--drain-time-s`, a closed loopback socket keeps the replay memory for the next start, by default for 220 s.
