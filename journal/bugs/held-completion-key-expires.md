# A held client was reset when its key expired

It was a known issue from a model tester. With `validity_s` 3, held clients were reset within seconds instead of 60 s.

**Cause.** Each submission validated the cookie again, with the keys that were live by then.

**Fix.** The process remembers the slot keys that have expired. Before it submits a completion that was valid on arrival, it gives the
program that one's key for a second. No segment from the wire is validated with it, and an emergency rotation revokes all of them.

**Across a restart.** The first fix kept those keys in the process, so a restart after the expiry still reset the client. They are now in
the map `key_histories`, with the live keys that the process last saw. A new process compares these with the lease, and so notices a
revocation between two processes just as one during a pause. It is a new map, so no layout changes, and an upgrade starts with an empty one.

**Set aside.** Replaying the lease's epochs would tell a stop of over two slots from an emergency rotation. But a completion could then
open 16 minutes late, when the replay memory may have lost it. With the default parameters two slots outlast every hold.

**Without a process,** the program took such a client's retransmitted data for a lost session, and reset it. It now keeps the fingerprints
of the last 258,000 completions that it has deferred, in 2 MB, and drops those that are neither opened nor refused until a process is back.

**Cost.** A completion that arrived in its key's window may open during the rest of its hold, also after `purge`. The map has 25 kB, and
keeps former slot keys, but no secret, while no process runs.

**Tests.** `test_held_completion_outlasts_its_slot_but_not_an_emergency_rotation`,
`test_held_completion_outlasts_its_key_and_a_restart_but_not_an_emergency_rotation`, `FormerKeysTest`,
`test_held_client_with_an_expired_key_is_not_reset_while_the_process_is_down`.
