# Rotation

A secret must change on hundreds of nodes that read their source at different times, without refusing a genuine cookie, and
the old one must then last exactly one window. The options that were not chosen were argued, not built.

| Question | Set aside | Why | Chosen |
|---|---|---|---|
| Steps | One step with a scheduled switch time | A node that misses it refuses genuine cookies and issues ones that others refuse. | Four steps, each safe when half delivered. |
| Progress | Remember which nodes confirmed | One may have restarted with another keyring since. | One poll must confirm all nodes. |
| Activation time | Nodes report it on their wall clock | Wrong after a clock step, which is when a rotation stalls. | An age on the monotonic clock. |
| Restart before `retire` | Ignore a node that started with the new key active | Its previous process may have issued old cookies until it ended. | The restart counts as its activation. |
| Wrong clock | Check only before `retire` | Leaves two keys live until the clock is repaired. | Check before `stage` and `activate` too. |
| `insert` in a rotation | Require equal generations | A stalled rotation would prevent protection during a flood. | Require that every node accepts every issuing key. |

## Resuming

The master copy's phase gives the next step, so there is no progress file. That fails for the last step: a run killed after
writing `purge` leaves a file that looks like a fleet at rest, and the next run would start a second rotation. The lock
file therefore records a last generation that is not confirmed yet.

## Emergency

With a single lock, an emergency would be refused for the two minutes in which a planned rotation waits for the expiry. So
the lock file has two ranges: one that a planned run holds throughout, and one that is held only around a write. An
emergency needs only the second, and the planned run stops at its next poll. Publishing is outside both locks, because a
hung publish command would block the emergency; a publisher repeats its command if the master copy changed meanwhile.

An emergency drops a staged key too. It was in the same file as the leaked one.

## Status authentication

| Option | Why not |
|---|---|
| One MAC, under the active key | The old key alone could confirm `stage`. |
| A separate long-lived status secret in the keyring | It leaks with the file, and would then confirm the emergency rotation. |
| A MAC over nonce and body only | One healthy node can answer for any other, through a wrong port forward for example. |
| Host names in the MAC | They are not unique when nodes share a machine. |

Chosen: one MAC for each key, over the nonce, the connection's local address and the body.

## Measurement error in T

A status reply bounds a node's clock offset only to within its round trip. Clocks count as too far apart only if the bounds
prove it, so a fleet exactly 5 s apart can rotate. T uses the lower bounds, so that the key is gone by 125 s, unless that could
cut some node's 120 s short. [fleet-status.md](fleet-status.md) has the size of the error.

## A node without its process

A BPF program goes on using its leased keys. `--exclude` took a missing status reply for an absence of traffic, so a rotation without a
dead server exited with 0 while that server accepted the purged key and reset every client of the new one. To limit that, the lease
dropped a previous key after one window. But a rotation that had stopped half way then cost the server's clients after 120 s.
A dead server cannot tell the two cases apart, so the command has to.

| Evidence that an excluded node is harmless | Verdict |
|---|---|
| No status reply | Wrong, as above. |
| A timeout means a dead host, and a refused connection a dead daemon | A cut management link and a paused daemon time out too. |
| Waiting for the lease to end | Takes 16 minutes, and a paused or cut-off daemon renews it. |
| Probes that never reach it | Needs about 8,400 probes for a 10^-6 error with 600 servers, and a path for them. |
| **The router's word** | Chosen. `route_status_command` prints `withdrawn` for a server. |

`withdrawn` is a new word because a command that knows only filters might call any server `absent`. It needs no new inventory key,
which the previous release would refuse after a rollback. The lease now keeps a previous key that has no expiry: with a stopped
rotation and the process dead for 1.5 windows, 50 of 50 clients are served, where none was. Steps taken with `--no-inventory`
check no node, so there a server that died after `activate` accepts the old key until its lease ends.

Two more faults of this kind turned up while reading the code:

- An excluded filter may have issued old cookies long after the others activated, so T was too early for P1. The exclusion now
  counts as an activation.
- A resumed emergency rotation left a silent filter in the path, because it looked like a resumed `purge`. The lock file now records which it is.

An emergency ejects a filter at once if its port refuses connections, instead of 1.2 s after the first server has the key. Four such
rotations, one from each phase, reset 6 of 2,591 attempts at 60 per second.

A filter that was cut off cost 237 and 250 attempts, over 5 s instead of the documented 1.2 s: the rotation's own poll waited 1.5 s for
that filter before each check of the guard, whose timer started only at its first poll. The guard now uses the servers' own activation
ages, and polls time out after 300 ms while a filter is pending. That leaves 89 to 109 attempts, over 2 s. The audit had exempted that whole interval; it now bounds it.

The lease's limit on a previous key later came back: [bugs/dead-server-accepts-purged-key.md](bugs/dead-server-accepts-purged-key.md).
