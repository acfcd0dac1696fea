# The filter's program without its process

## Problem

The XDP program used its keys for 80 ms after the process's last heartbeat. A pause, a crash or a restart at the peak rate therefore
handed the servers the whole flood. Each start also created a map of 69 MiB, which Linux zeroes without rescheduling, so BFD expired.

## The lease

Its length is now the same on servers and filters: see [key-lease.md](key-lease.md).

| Option | Verdict |
|---|---|
| A longer heartbeat timeout | The program would keep a stale slot and an expired key, which breaks P1 and P5. |
| The server's lease of 16 minutes | A dead filter would issue cookies under a leaked or retired key for that long. Unlike a server, it loses nothing by passing SYNs. |
| **The server's lease code, for half a validity window** | Chosen. 60 s covers a pause of 30 s and many restarts. |

SIGTERM leaves the lease in place, because `systemctl restart` sends it. The program reads the lease once per kernel tick, so a packet pays
nothing for it. A dead process reports nothing, so a rotation cannot ask how long the lease has left. It waits for a silent filter, or
requires it to be out of the path. `tests/linux/test_xdp_rotation.py` kills the process at each step of both kinds of rotation.

## Maps

The longest `BPF_MAP_CREATE` call of a start, in four alternated runs on a busy host:

| State | Milliseconds |
|---|---|
| One map of 69 MiB | 48, 212, 213 and 289 |
| One of 7 MiB, and 32 of 2 MiB | 1, 1, 9 and 26 |

Reusing the large map would not have been enough: the first start, a changed layout and `check --host` all create it. The process maps the
parts to adjacent addresses, so only the BPF code knows that they are separate.

The layout check is a hash that clang computes with `__builtin_dump_struct` over every nested member's name and size. A version in the
map's name, which the server used, depends on a developer remembering it. BTF would do, but clang writes invalid BTF for classes with
member functions. The lease is a map of its own, so it survives a change of the larger state. If its own layout changes, the old program stays
attached until the new one has keys.

The counters are not kept. Every reader already treats a new process as a reset.

## What AF_XDP took with it

Without sockets nothing is per queue. The state is now per CPU, so the table that gave each queue of each bond member a range is gone, and a
member that joins while the process is dead gets cookies too. An abstract Unix socket replaces the AF_XDP socket as the interface's lock.

## Wrong guesses

- That a binary search with a mask has no branch for the verifier. Linux 6.12.117 forks at `x s>> 63 & constant`, and explored 4,096 paths
  until it gave up. Only the emulated guest showed it. A multiplication by the sign bit does not fork.
- That `alignas` on a member that BPF omits leaves the other offsets equal. It also aligns the enclosing struct.

## Limit

The previous release withdraws its keys on SIGTERM. The one restart that upgrades from it passes SYNs until the new process has read its keyring.
