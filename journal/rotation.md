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

## The details in 0.4.0

The manual has what an operator acts on. These are the full rules.

| Situation | What the node does |
|---|---|
| It has not read the source since it started | Issues and accepts no cookie, and is not ready. It keeps no secret on disk. An earlier process's lease runs to its end. |
| The source fails, is invalid or blocks for 6 s | Keeps its keyring; reports the error and the age of the last successful read. |
| Another fleet id, a lower generation, or changed keys in the same generation | The same. |
| A key that it saw expire or disappear comes back | Never validates with it, and refuses a keyring that makes it active. |
| Its clock steps | Counts and logs it. A server still accepts the cookies that it issued in the last 60 s, which in a rotation may displace another node's that are older. A tunnel node has no keys for up to 100 ms after a step of more than two slots. |

A node records its keyring's fleet id, generation, fingerprints and expiry in `$STATE_DIRECTORY/ROLE-keys.json`. The units set that variable to
`/var/lib/syntick`; under another supervisor, set it yourself. After a restart or a reboot the node still refuses a revoked or expired key, and a keyring
that is more than one planned step behind, but accepts another fleet id. Until it has a keyring, `/status` shows the record as `keyring.recorded`. No command
publishes a master copy that such nodes refuse, unless more nodes run with its key. A node is not ready while it cannot record a change
of its keys. If the record is lost or damaged, a node that reboots with a clock or a source that has gone back accepts an old key again, until `purge` reaches it.

The example `install-keyring` replaces a source atomically. It refuses a late delivery, and other keys in the same generation.

Nodes one step apart accept each other's cookies, so a rotation can stop anywhere for any time. `rotate` writes each step to the master
copy, runs the publish command, and polls all nodes until they confirm it. After a crash or a timeout, run it again and it resumes.
`MASTER.lock` prevents two runs at once. If the command had an inventory with a `publish_command`, `watch` on the same machine delivers its last step.
It also runs `retire` a quarter of `validity_s`, and at least 5 s, after the last node's activation, which `MASTER.activated` records. So the old key still ends
on time, even if a node has failed since. `watch` warns if that key has no expiry after a whole window.

A node *activates* the new key when a [slot](../docs/cookie-format.md#slot-keys) ends, up to 77 s after the step, so that a repeated SYN gets the same
cookie from any node. The keyring's line `# last_previous_slot = N` names that slot, so a source must keep comments.
If `stage` took over 3 s to deliver and the slot is about to end, `rotate` waits for the next one first.
`activate` and `retire` wait for that, in addition to their timeout. Without an inventory, wait until no node's `/status` has
`keyring.activation_pending`. A running node that gets `activate` after that slot waits for the end of its present one. `retire` activates at once.

T is the earliest clock reading in the fleet at the last activation, plus `max_clock_skew_s`. Each node drops the old key at
exactly T + `validity_s` on its own clock, which by default is 120 to 125 s after the last activation, and a clock that
steps back does not revive it. Limits:

- A node that restarts before it has activated, or is excluded before `retire`, counts as activated then, because it may have issued old
  cookies until then.
- The old key has no expiry until `retire` reaches a node, so the alert `SyntickRotationUnfinished` reports a stopped rotation. If `retire` arrives after T + `validity_s`, the key expires at once.
- The first reading of a clock past the expiry ends the key for good, even if that clock was wrong. That node then refuses the old key's last cookies.
- A clock that moves to the limit of the skew after `retire` can end the old key early, by up to a status request's round trip.

### Leaked secret

`rotate --emergency` replaces all keys with one fresh key, from any phase. No silent node or wrong clock keeps it from writing and publishing that key. Before that, it polls the nodes
once, for at most 0.3 s, to refuse an outdated master copy; that takes up to 2 s if no node proves the master copy or a parameter changes. Only its exit status waits for confirmations. A planned
rotation and its publish command stop. Recent cookies are refused, and so are those that cross between an updated node and one that
has not reread its source yet. Established connections are unaffected. A filter that is dead, or has not confirmed 1.2 s after the first server,
is [ejected](../docs/commands.md#watch). If it is interrupted, `rotate` finishes it and
`rotate --emergency` starts over with another key. If the source's credentials leaked too, replace them first.

The command succeeds once each node has confirmed the key, or has been stopped for 60 s, so that its lease has ended. A node counts as
stopped while its host refuses the admin connection, or accepts it without a reply. The command names those nodes: their sources must have the new keyring before they run again.
An unreachable host may be running with the old key. After `--timeout`, the command fails and lists such nodes.

A revoked handshake is reset, with three exceptions in which its client waits for its own timeout:

- It reuses the port of a connection that the server still has.
- The server never had the old key, and its firewall drops an ACK without a conntrack entry, as after a reboot of stock Linux.
- The client waits for a greeting, has a cookie of the new key, and reaches a server that gets that key late, in a heavy ACK flood or behind such a firewall.

If a node is silent, the rotation after a lost master copy skips a generation, because that node may have got one more step.
