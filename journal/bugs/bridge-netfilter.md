# Behind br_netfilter, banned clients were served

A model tester of host setups found it. Behind a filter, a ban in PREROUTING refused none of 10 clients.

**Cause.** The bridge runs PREROUTING before the steering program, and marks the buffer so that IP skips it. The reconstructed SYN reused that buffer.

**Fix.** Such a completion first passes through the backlog, which clears the mark.

**Still open.** The bridge also shows PREROUTING the real completion, without a conntrack entry. A rule may drop or redirect it before the
program sees it. A program on the bridge's ports could send it straight to the bridge's tc hook, but past the `bridge` family's bans and the port's
state, so it was not built. The self-test now traces such an ACK, and the server is unready instead of failing its clients.

**Cost.** One more pass for each cookie connection on such a bridge.

**Tests.** `test_prerouting_ban_holds_behind_bridge_netfilter` and `test_linux_answers_where_bridge_netfilter_would_break_cookies`
in tests/linux/kernel/test_kernel_netfilter.py.

**Bans in the `bridge` family** did not apply to a filter's cookies, because the SYN started behind the bridge's hooks. It now enters on the port
that the bridge's forwarding database has for the sender, which the program reads itself, so that it needs no process. Without an entry, the
client is not admitted. This costs a walk of that database and one more pass for each cookie connection, and those rules count a connection twice if
the server issued its cookie. Tests: `test_ban_in_the_bridge_family_holds`, `test_bridge_family_counts_each_connection_once`.

**A limit in PREROUTING** sees both the real SYN and the reconstructed one if the server issued the cookie. The expected failure is
`test_prerouting_counts_each_connection_once_on_a_bridge`.
