# A lost connection that had received no data was not reset

A model tester of the server found it: 20 of 20 clients without timestamps had no reset 210 s after their flow had moved to another server.

**Cause.** They still acknowledged their cookie, so the search called each segment early.

**Fix.** The third transmission of a segment beyond the first byte is reset, because TCP repeats only its oldest unacknowledged one.

**Cost.** None.

**Tests.** `LostConnectionThatHasReceivedNoDataIsResetAtItsThirdTransmission`.
