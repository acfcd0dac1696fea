# Judging a filter from outside: `watch`, and the check after `insert`

The released `insert` exited with 0 once its route command had, and nothing acted on a filter that missed an emergency rotation or
whose clock was 300 s off: every new client was reset until a person noticed. Nodes send each other no messages, so only a
third party can compare them.

Times below are single runs unless stated, on a shared 32-core AMD EPYC machine with a load average of 25 to 90.
`pytest -s tests/linux/test_fleet_routes.py tests/system/test_watch.py` prints them.

## Where the operator's intent lives

| Option | Result |
|---|---|
| In `watch`'s memory | Argued: a second or restarted `watch` cannot tell an ejection from a removal. |
| A file beside the inventory, under a lock | Built, for inventories with only `insert_command` and `remove_command`. It cannot see a `remove` from another machine. |
| Two independent blocks on the router, "removed" and "ejected" | Chosen. A restoration clears only the second, so no interleaving of any number of watches undoes a removal. |

## Key, clock, services, revision

A filter is compared with each server, not with the master copy or the operator's clock: what harms players is disagreement. A
filter with a wrong key cannot authenticate, so one authenticated side is enough; with a stale master copy neither is, and
nothing happens. Ejection needs more than half of the replying servers to refuse and restoration at most a tenth, so that a
half-finished rollout does not flap the route. The 1.2 s delay is the nodes' reread interval plus a margin.

## Data path

[Probes](probes.md) have since replaced these rules. Commit 05db8d3 has their code.

| Option | Result |
|---|---|
| An active probe through the service address | Argued: the operator's machine is usually not behind the router's filter rule, and one flow tests one filter. |
| Opened connections over the filters' valid completions | Argued: one client that replays its completion would eject the filter in the middle of a flood, and full servers look the same. |
| A drop in opened connections alone | Argued: players also just stop. |
| A drop, together with evidence that players still try | Chosen, with three rules that need no baseline: handshakes complete and nothing arrives; SYNs are passed and nothing arrives; one filter alone sees no completion. |

`watch` counts a cookie that a server validated as delivered, so full servers eject nothing. `insert` counts only opened connections.

Wrong guesses, in the order in which tests found them:

- "Two polls in a row confirm a fault." With two filters and three of four servers cut off, the first windows mix both states, and
  a fit filter was ejected (207/s to 80/s). A partial loss must now last a whole window, by when the stalled servers stand out.
- "Total loss means zero." In the simulation one straggler made a loss partial, and lost SYN-ACKs took 3.1 to 3.4 s to eject at 50
  connections/s. A tenth of the baseline now counts as total.
- "`insert` should undo any large drop." Just after a failed insertion the baseline was 838/s for about 300/s of real demand, because
  of retransmissions. With two filters a sound insertion would have been undone. A drop without evidence now fails only if it is total.
- "Any connection in the window verifies an insertion." Just after a failed one, its clients still retransmit their completions:
  with every SYN-ACK dropped, `insert` reported 110 connections/s of 200 as verified. If the rate has fallen by a quarter, it now
  discards the window and judges by a later one. A real drop in demand costs a wait of 3 s.
- "The broken filter has the most completions per SYN." True only while a filter counted retransmissions as completions. The
  suspect is now the filter whose counts moved farthest from its own baseline. That is tested on a model only; a wrong guess costs
  a sound filter 10 s out of the path, and delays the right ejection by about 2 s.

A filter outside the path has no traffic to judge by, so it returns on trial, with a backoff. Each failed trial stalls sessions for
the 1.3 to 2 s of a detection and resets none.

| On the example routing, about 300 connections/s | Two runs |
|---|---|
| `watch`: forwarded segments lost, until the router has no route | 1.27 s, 1.33 s |
| `watch`: SYN-ACKs lost | 1.75 s, 2.02 s |
| `insert`, whole command with its undoing: segments lost | 2.31 s, 2.33 s |
| `insert`: SYN-ACKs lost | 2.77 s, 3.27 s |
| `watch` on the tunnel: clock 300 s ahead | 1.49 s, 1.50 s |
| `watch` on the tunnel: from the start of an emergency rotation, with up to 1 s for the servers to read it | 1.98 s, 2.51 s |

## 600 servers

With 20 of 600 servers paused, a poll lasts its 500 ms timeout plus about 150 ms, and an ejection takes four polls: 2.57, 2.65 and
2.67 s, at 25% of a core (`pytest -s -m slow tests/system/test_fleet_scale.py -k watch`). Asking the silent nodes first, so that their
timeouts overlap the other requests, gained nothing (3.34 to 3.38 s against 3.10 to 3.27 s, both timed to the log event, one poll
later) and was dropped.

## One flood, logged twice

`watch` ended a flood 1 s after its last report, if a node that had reported it still replied. A restarted node replies at once, but needs
up to 2 s to detect the flood again, so each restart of a sole filter logged an end and a new start. A restarted node now confirms an end only
after 10 s of uptime. A longer delay for every flood was the alternative, and would have merged pulses that are a few seconds apart.
A reload of the inventory had the same effect, because it discarded the floods with the nodes' indexes; reporters are now kept by name.

## The ejection rules in 0.4.0

`watch` polls four times a second. While the route commands fail, every route in its metrics is `unknown`.

| A filter in the path is ejected if | within | and restored |
|---|---|---|
| It is not ready, or most servers refuse its key, clock, services or cookie revision, or it would screen a server's sessions | 3 s | 2 s after the repair; after a restart of `watch`, 10 s |
| For any service, most servers open no connection for its cookies, but do without a cookie | 3 s, or 8 s if some servers do | once most servers are ready and open them |
| Its SYN-ACKs, or what it forwards, are lost for half of its flows or more | 3 s | on trial after 10 s, doubling to 320 s; or when it restarts |
| The same holds for a tenth of its flows | 10 s | the same |
| Probes to one service are lost on the way to it | 4 s, or 10 s among many services | the same |
| It loses over 15% of the probes at random, without a flood or overload, and other filters do not | 10 s | the same |

A filter that lost its route when it fell silent, as in a reboot, is restored 2 s after it passes every check again. So is one that has
no route when `watch` starts, if `INVENTORY.routes` records that `insert` was its latest command. Take a filter out with `syntick remove` before you work on it.

`watch` never withdraws a server or restores a removed filter, and does nothing while fewer than half of the servers reply. It ejects no
filter for overload, failed servers, a fault behind the filters, its own lost route or a silent admin endpoint. Without probes, only the first
row applies. A small loss on the way *to* one of several filters is only reported, and so is random loss that they all share.

While its master copy is outdated, it logs an `error` event and ejects by the first row alone.
