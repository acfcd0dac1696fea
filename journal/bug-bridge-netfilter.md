# Behind br_netfilter, banned clients were served

A model tester of host setups found it. Behind a filter, a ban in PREROUTING refused none of 10 clients.

**Cause.** The bridge runs PREROUTING before the steering program, and marks the buffer so that IP skips it. The reconstructed SYN reused that buffer.

**Fix.** Such a completion first passes through the backlog, which clears the mark.

**Cost.** One more pass for each cookie connection on such a bridge.

**Test.** `test_prerouting_ban_holds_behind_bridge_netfilter` in tests/linux/kernel/test_kernel_netfilter.py.
