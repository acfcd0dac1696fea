# The source layout, and the server's size

## Problem

Fixing one bug at a time had taken `src/server` from 9,500 to 14,812 lines, in two flat directories of 72 and 56 files whose names collided (`records`, `syn_records`,
`syn_verdicts`). `bpf/` and `self_test/` included each other, and so did `probe` and `responder`. The goal was 11,500 lines.

## Order

| Option | Result |
|---|---|
| Delete first, then move what is left | Not tried. The move would have met every open change at once. |
| **Move first, with no edit** | One scripted commit of 134 files, which built and passed a smoke test at once. Each later change started in its final directory. |

Directories by job did not stay acyclic by themselves: within 75 minutes two new cycles had appeared under `bpf/`. `tests/system/test_source_layout.py` now
forbids them. It treats `responder/lanes` as part of `responder`, which it includes in both directions.

## The size goal was missed

The estimate counted what each design change deletes, and took what it adds for small. That was the wrong guess. Approximate net lines in `src/server`:

| Change | Expected | Result |
|---|---|---|
| [Supported host](supported-host.md) | -1,900 | -800: the refusals need observers, and a container needs its host's server |
| [Deferral](deferral-without-the-process.md), [opening beside NAT](opening-beside-nat.md) and the [state machine](completion-state-machine.md) | -900 | 0: both opening methods remain, because published ports and stateful firewalls do |
| [Challenges](tuple-challenges.md) | -500 | -260: the route mirror stays |
| [Lease](key-lease.md) and [one daemon](one-daemon.md) | -450 | +25 |
| [Drain and announcement](drain-and-announcement.md) | not planned here | +550, to replace a script |

[One sequence number](one-sequence-number.md) and the hooks of [session forwarding](session-directory.md) added the rest. The server ended at about 14,250 lines.

## A second attempt

A reading of every file for what could go, without a change of behaviour, found 290 lines, or 2%:

| Change | Lines in `src/server` |
|---|---|
| One function each to list TCP sockets, request a netlink object, set a socket option, find a free hook priority and map a program's array; two wrapper classes and unused counters gone. About 120 lines of it came back in `src/base` and `src/bpf`. | -174 |
| One helper for the verifier's test of an array lookup, instead of a branch in most BPF functions | -118 |

The fixes and features of the same days added more, and the server ended at about 14,700 lines, of which 4,000 are blank, comments or includes. A search for repeated passages finds no copied logic. What is left to delete
is behaviour that the manual promises:

| Promise | About |
|---|---|
| The host's firewall judges a cookie's SYN, also beside NAT and for a published port | 2,900 lines |
| The self-test, and the diagnosis of a host | 2,500 |
| Replies follow the host's routes and rules | 750 |
| Draining and announcing | 600 |

libnftables would replace about 130 lines of netlink, but it is under the GPL, and syntick is not.

## What the guests found

A refusal is a state in which the server admits no cookie, so each cause that can imitate one is a new way to reset clients. A full conntrack table looked to the
self-test like a firewall that refuses its address, and all three tests of that table failed. They run only in emulated guests, so no run on the host had shown it.
The self-test now has a result of its own for a full table, which keeps the held completions.

## The server's source

User space includes `abi/`, and never `bpf/`.

| In `src/server` | Job |
|---|---|
| The top level | The daemon, its supervisor and service table, `check` and `detach`. |
| `self_test` | Opens a connection to each service, and explains a failure. |
| `syn`, `completion` | The process's part in answering SYNs, and in admitting completions. |
| `routing` | [Drains and announcements](../docs/draining.md). |
| `loader` | Loads and attaches the programs, and keeps the state that clients depend on. |
| `host` | Asks Linux about devices, listeners, routes and netfilter. |
| `bpf/syn`, `bpf/xdp` | Who answers a SYN, and the reply. |
| `bpf/load` | Congestion, and the state that outlasts a flood. |
| `bpf/completion` | Admission and opening. `state_machine.hpp` decides each step as a pure function. |
| `bpf/firewall`, `bpf/observers` | Shows netfilter the handshake, and observes its verdicts. |
| `bpf/kernel`, `bpf/packet` | Sockets, hooks and conntrack; the maps, frames and backlog. |
| `abi` | The memory that the process and the programs share. |
