# Open: a Fast Open client that repeats its SYN across an insertion is reset

A model review of the manual's limits found it.

**Cause.** Linux has given the SYN's data to the application, its SYN-ACK is lost, and a filter answers the repeated SYN with another sequence number.
A second connection would deliver the request twice, so the server resets the client.

**No fix was built.** Keeping the first connection needs its sequence numbers translated for life, which [was rejected](../spliced-handshake.md). The wait of
`insert` is meant for the SYNs that are repeated within 3.5 s. Linux repeats the SYN without its data and option, so this is the
[unannounced insertion](repeated-syn-across-operation.md#an-unannounced-insertion), and has the same remedies.

**Test.** `test_fast_open_client_that_repeats_its_syn_is_served` is an expected failure.
