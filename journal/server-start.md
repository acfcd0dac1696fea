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
