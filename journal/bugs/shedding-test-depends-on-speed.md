# The shedding test failed in a guest that stalled

CI found it on a slow, noisy machine: `test_shedding_lasts_as_long_as_the_flood_that_starves_the_process` counted 0 shed SYNs.

**Cause.** The test gave the server a limit for 1 s, and only then searched the process's descriptors for the map and opened its sockets. It also
assumed that its own sender never pauses. The product rightly ends the shedding when no SYN comes within that second, or for 0.5 s later on.
The failure was not reproduced: in a guest on one shared CPU, the second SYN leaves after 0.1 s. The next test in the failed guest took more than
five times its usual time to start a server, so a stall is the likely trigger.

**Fix.** The setup precedes the limit. If the sender itself pauses for over 0.25 s, its next SYN starts a new flood with a new limit. The SYNs,
their rate and the bound of 200 are unchanged, and the server must now also shed more SYNs than were sent within those limits, so that no stall
can make a faulty product pass.

**Test.** Without the call of `extend_shedding`, it fails with 90 shed SYNs.
