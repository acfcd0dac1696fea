# A published port resets a FIN that overtakes its ACK

A model tester found it behind a filter: with 0 to 10 ms of jitter, 110 of 486 clients that sent a request and a FIN were reset, and 87 of 344 on 0.3.0.

**Cause.** A later segment has no cookie, so the host passed it on. Conntrack picks up data without an entry, and the container's server then waits. But a FIN
without an entry is invalid, and so is data beside the closed entry of an earlier connection. NAT skips an invalid packet, and the host reset it.

**Fix.** The host drops such a segment until its third transmission, which shows that no completion precedes it. A session whose entry is lost gets its reset that much later.
Dropping it always would hang that session.

**Tests.** `test_segment_that_overtakes_its_completion_draws_no_reset` and `test_fin_of_a_session_that_the_host_has_forgotten_draws_a_reset` in
tests/linux/kernel/test_kernel_published_ports.py.
