# Open: timestamps step back after an ECN fallback, and BBR is slow behind a near filter

Model testers of the filter and of long paths found them.

**Timestamps.** A client that repeats its SYN without ECN gets two SYN-ACKs whose TSvals differ in bit 20, or 17 minutes. In about half of those
connections the server continues from the lower one. Linux clients take their PAWS reference from the first reply, and are unharmed. The server derives both
its clock and its first RTT sample from one echo, so a fix needs another cookie revision or gives up that sample. Neither has been built.

**RTT.** The first sample is the round trip to the cookie's issuer, which BBR keeps as its minimum for 10 s. [first-rtt-sample.md](first-rtt-sample.md) has
the options that were tried; each one delays the recovery of a lost first reply.

**Test.** Both tests of tests/linux/kernel/test_kernel_first_timestamp.py are expected failures.
