# An emergency rotation ejected a silent filter up to 0.9 s late

The audit found it with nine fleets on 8 CPUs: a filter that was cut off reset players for 2.9 and 3.5 s, against a limit of 3 s.

**Cause.** The filter is due 1.2 s after the first server has the new key. The rotation's poll and the guard's each waited for it in turn, so the guard decided
only every 0.9 s. A slow `eject_command` used up the rest.

**Fix.** With a silent filter that is not due yet, the guard at once polls again, until the deadline or for 0.5 s. With a paused filter, the command ran 1.53 to 1.58 s
after the server's activation before, and 1.21 s after it now, in 7 of 8 runs. The eighth took 2.11 s, which was not investigated. Over 128 rotations with varied delivery delays,
a model reviewer measured 1.21 to 1.70 s, because a poll waits at least 0.5 s.

**Cost.** While a filter is silent, the rotation may notice its timeout or a newer keyring up to 1.2 s later.

**Test.** `check_emergency_rotations` in tests/audit/test_operations.py bounds the harm. It fails without the fix only on a slow machine.
