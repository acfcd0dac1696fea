# A lost response to a delayed completion is repeated very late

Superseded in 0.4.0 by [one sequence number](../one-sequence-number.md).

A [full-size run](../customer-size.md) found it: one of 870,000 completions that were delayed by 15 s got no response in 30 s.

**Cause.** If Linux has answered the SYN, it takes the completion's delay as the first RTT sample, and sets the retransmission timeout to three times
that. In the test, a delay of 4 s gives 12,008 ms. That the run lost the response is still inferred, because it had no capture.

**No fix was built.** This is Linux's own handshake, which syntick leaves unchanged. A cookie connection's first sample is at most 1 s.

**Test.** `test_lost_response_to_a_delayed_completion_is_repeated` is an expected failure.
