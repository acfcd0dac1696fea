# Held clients were reset although the stall had ended

A model tester of the server found it. After a stall of 38 s, all 71 held clients that had sent data were reset at 60 s, with the accept
queue empty.

**Cause.** Such a client was left to its own retransmissions, at about 31 and 63 s, and refused at the deadline without an attempt.

**Fix.** The deadline submits its bare ACK, and only a queue that is still full refuses it. A refusal that is lost is repeated.
If a client's segment has met its service's full queue in the last 2 s, it is refused without an attempt. Without that rule, the audit of the promises saw a client
of an overloaded service open without its data, and wait beyond 65 s. A model tester showed that the rule must ignore the process's own
submissions, and other addresses with the same port.

**Cost.** The application may wait for the client's next retransmission on that connection.

**Tests.** `test_client_with_data_is_served_if_the_stall_ends_after_its_last_retransmission`, `IsRefusedAgainIfItsRefusalWasLost` and
`WithDataIsRefusedWithoutAnAttemptWhileItsServiceIsOverloaded`.
