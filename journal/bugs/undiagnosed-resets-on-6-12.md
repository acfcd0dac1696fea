# One test run on Linux 6.12 reset 62 of 260 clients

A run of about 790 kernel test cases in an emulated Linux 6.12 guest showed it once. The record names neither the test nor its seed.

**Cause.** Unknown. 13 other cases failed in that run, three of them controls with stock Linux. A race in
[the swap of a half-open socket](../server-in-kernel.md) once reset 1 client of 260, but nothing links the two.

**Attempt.** A model tester later ran 426 of the 717 cases that CI leaves out of the guest on Linux 6.12.117. All passed. The others were not run.

**Test.** None, because it has not recurred.
