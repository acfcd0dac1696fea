# The tunnel let a short IPv4 packet overtake a long one

A model tester of the filter found it, in 200 of 200 pairs.

**Cause.** The writer keeps a flow's order by a hash of its addresses, and gave every packet below 40 bytes the hash 0.

**Fix.** An IPv4 packet needs only 20 bytes.

**Cost.** One comparison for a small packet while a large one is queued.

**Test.** `ShortIpv4PacketDoesNotOvertakeALargeOne` in tests/tunnel/writer_test.cpp.
