# A late key hung the clients that reused a port

It was a known issue from a model tester. A client that waited for a greeting hung if its tuple had an old socket, and its key reached the
server after its completion.

**Cause.** Only a segment on an unused tuple was held for its key.

**Fix.** A bare ACK that does not fit its tuple's socket is sampled and held likewise.

**Cost.** Such ACKs share the samples of unknown segments.

**Tests.** `test_reused_tuple_waits_for_a_late_key`.
