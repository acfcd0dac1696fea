# Timestamps stepped back after an ECN fallback, and BBR is slow behind a near filter (open)

Model testers of the filter and of long paths found them.

**Timestamps.** A client that repeats its SYN without ECN gets two SYN-ACKs whose TSvals differ in bit 20, or 17 minutes. In about half of those
connections the server continues from the lower one. Linux clients take their PAWS reference from the first reply, and are unharmed.

**Fix.** If a completion with ECN echoes the lower value, the server adds 2^22 to the echo in the ACK that opens the connection. Its clock then starts after both
values, and its first RTT sample is unchanged. With 2^20, Linux would take 17 minutes for the RTT of the client's first data; it ignores an echo that is over
36 minutes old. The cost is a checksum for each completion with ECN, and a rewritten ACK for half of them.

**RTT.** The first sample is the round trip to the cookie's issuer, which BBR keeps as its minimum for 10 s. [first-rtt-sample.md](../first-rtt-sample.md) has
the options that were tried; each one delays the recovery of a lost first reply. The server has had no round trip of its own at that point.

**Test.** tests/linux/kernel/test_kernel_first_timestamp.py. The test of the RTT is an expected failure.
