# The reply caps kept real players out

A model tester of the filter found two cases. On XDP, 20,000 SYN/s with a wrong checksum left 10% of the clients a reply, while the filter sent 10
SYN-ACKs/s under a cap of 2,000. Without any flood, the unproven cap delayed 475 of 600 connections of proven clients.

**Cause.** XDP took a SYN's token before its checks, and never returned it. Sources were looked up only after a 10 ms update had seen the demand
exceed a cap, so a burst was charged to the unproven bucket.

**Fix.** A SYN that gets no reply returns its token and its demand. With an unproven cap, every SYN's source is looked up.

**Cost.** That lookup, below the cap too. Nothing without a cap.

**Test.** `SynsWithoutAReplyUseUpNoCap` in tests/xdp_program/admission_test.cpp, and `CapOnUnprovenSourcesSparesABurstOfProvenOnes` in
tests/filter/reply_shares_test.cpp.

The first fix refunded on XDP only. A model tester of it showed that the lookups had moved the tunnel to the same order of steps: 55 of 400 clients were answered.
The tunnel now refunds too, with a test of the same name in tests/filter/filter_test.cpp.
