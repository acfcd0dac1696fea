# One test run on Linux 6.12 reset 62 of 260 clients

A run of about 790 kernel test cases in an emulated Linux 6.12 guest showed it once. The record names neither the test nor its seed.

**Cause.** Unknown. 13 other cases failed in that run, three of them controls with stock Linux. A race in
[the swap of a half-open socket](../server-in-kernel.md) once reset 1 client of 260, but nothing links the two.

**Attempt.** A model tester later ran 426 of the 717 cases that CI leaves out of the guest on Linux 6.12.117. All passed. The others were not run.

**Second attempt.** Only `test_client_connects_once_for_every_order_and_loss` has 260 clients. It holds their packets, for a time that grows on a busy guest. With that hold set by hand and Linux's default
`tcp_synack_retries`, on Linux 7.3, one run each:

| Clients that were reset, of 260 | Hold of 10 s | Hold of 66 s |
|---|---|---|
| Stock Linux | 0 | 260 |
| An insertion, and Linux's own number | 0 | 140 |
| An insertion, and the cookie's number | 0 | 20 |

So a long hold resets as many clients as that run lost, and stock Linux loses more. That fits the three failed controls, but the run's hold was not recorded, so it proves nothing.
With the application's idle timeout of 120 s, which guests no longer have, the longer hold also closed 22 and 43 connections.

**Test.** None, because it has not recurred.
