# A held client was reset when its key expired

It was a known issue from a model tester. With `validity_s` 3, held clients were reset within seconds instead of 60 s.

**Cause.** Each submission validated the cookie again, with the keys that were live by then.

**Fix.** The process remembers the slot keys that have expired. Before it submits a completion that was valid on arrival, it gives the
program that one's key for a second. No segment from the wire is validated with it, and an emergency rotation revokes all of them.

**Cost.** A completion that arrived in its key's window may open during the rest of its hold, also after `purge`. A process that restarts
after the expiry lacks the key, and resets the client as before: keeping the key would need a new layout of the held table, and a way to
notice a revocation between two processes.

**Test.** `test_held_completion_outlasts_its_slot_but_not_an_emergency_rotation`.
