# A lost connection that had received no data was not reset

A model tester of the server found it: 20 of 20 clients without timestamps had no reset 210 s after their flow had moved to another server.

**Cause.** They still acknowledged their cookie, so the search called each segment early.

**Fix.** A segment beyond the first byte is reset once its retransmissions are 3.5 s apart. **Cost:** such a reset takes 7 to 14 s.

**Failed attempt.** A reset at the third transmission broke the simulation with seed 1. Its clients retransmit their whole window, and one
had lost its first segment twice before a later one overtook it.

**Test.** `LostConnectionThatHasReceivedNoDataIsResetOnceItHasBackedOff`.

**Still open.** A new client that retransmits its whole window is reset if only its later segments arrive for that long.
`test_client_that_retransmits_its_whole_window_is_not_reset` in tests/linux/kernel/test_kernel_admission.py is an expected failure.
