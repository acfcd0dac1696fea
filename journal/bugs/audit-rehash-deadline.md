# The audit took a late reset after the rollout's rehash for a lost session

CI found it on a slower machine: `test_rollout` failed `check_sessions`. Its output does not name the message, so this cause is inferred.

**Cause.** The rollout resets most sessions once, as documented. The check excused a reset only if its message began within 0.5 s of the rehash. A session sends
0.2 s after its last echo, so an echo that is 0.3 s late defeats that, and the heartbeat does not cross the application. Pausing the applications until 0.33 s after
the rehash failed 9 messages, each the first of its session after the move. Six rollouts with random pauses of applications or daemons lost no other session.

**Fix.** The check follows the order instead of the clock: a reset is excused only if the session's previous exchange began before the rehash ended, and the message within 3 s of it. It now also
rejects the reset, within 0.5 s, of a session that had been served after the move. A failed check's reason is now in pytest's summary.

**Test.** `test_a_rehash_excuses_only_the_reset_of_the_next_message` in tests/audit/test_judgement.py.
