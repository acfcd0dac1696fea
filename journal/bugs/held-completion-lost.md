# An overflow or an outage lost a completion

A model tester of the server found it. With GRO and a backlog of 5, 26 of 4,800 clients hung. An outage of 1 s hung all 20 held clients.

**Cause.** A failed open beside a short accept queue was taken for the application's reset, and three lost submissions ended a hold.

**Fix.** The egress program records each connection that the host resets, and any other failed open is held. A hold ends only with a record
in the replay set, or 3 minutes after its start. The listener's drop counter was not used, because it misses a failure for want of a route.

**Cost.** Each outgoing packet has its socket's state read. An application that resets at once may accept a second, empty connection if its
RST was not recorded.

**Tests.** `test_greeting_follows_an_outage_at_the_end_of_a_stall` and `SurvivesAnOutageThatLosesEverySubmissionBeyondTheDeadline`.

**Regression.** This fix caused [another bug behind NFQUEUE](dropped-reset-behind-nfqueue.md), which is fixed too.
