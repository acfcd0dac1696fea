# Fault tests at their full strictness

A model reviewer compared the tests with their history, and found failing runs that had ended in a lighter load or a wider exemption.

| Test | Was | Is |
|---|---|---|
| `overload.toml` | 1.5 times the capacity, from other prefixes than the players'. CI required no replies. | From the players' prefixes, at twice the capacity, which is an [expected failure](bugs/tunnel-overload-locks-players-out.md). At 1.5 times CI requires 5% of the capacity, 25 times the players' rate; the full 33% depends on the CPU's speed. |
| The demo's flood on the servers | Calibrated to leave them 15% idle, after five sessions had broken. | The stage `starvation` raises it until they have no idle time, for longer than the router's timeout, and judges the sessions. |
| The demo's `overload` | Checked only the rate that was sent. | It also requires shedding, and keeps sessions open. |
| Lossy `mss_only` clients | Not scored. | Scored, with 3 s more for Linux's first retransmission. |
| The audit's drain | Excused a reset of any cookie client, and set `tcp_synack_retries=1`. | Excuses only flows that the router sent to the draining server, and uses the default. |
| Conntrack timeouts | Short on every server of a large fleet. | The defaults on the server of `one-server`. |
| Connection rates | A fifth of stock Linux's on any slow host. | Only in an emulated guest. |
| Guests | 180 s to start, 1,500 s for a shard, and no case from 27 modules. | 60 s, 900 s, and a case from each. That found [a bug](bugs/lab-on-older-kernel.md). |

`overload.toml` still does not score the success of new players during the flood. Their SYNs look like the flood's, so a filter at twice its capacity
must refuse about half of them. None may be half-accepted, and `overload-recovery.toml` scores them from 1 s after the flood.

Two faults had left CI, and are back: a partition during a rotation on Linux nodes, and a rotation whose keyrings are on a disk.
