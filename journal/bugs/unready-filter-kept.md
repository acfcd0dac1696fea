# `watch` kept an unready filter that dropped everything

A tester of the fleet commands found it. With players connecting, a filter whose XDP program was detached stayed in the path.

**Cause.** A filter that counted no packet was taken for one withdrawn by hand, although the router reported it in the path. Being
incompatible also hid the probes' verdict.

**Fix.** The router's state takes precedence over the packet count, and failing probes also show that a filter is in the path. No known cost.

**Test.** `Watch.EjectsAnUnreadyFilterThatCountsNoPacketWhilePlayersConnect`.
