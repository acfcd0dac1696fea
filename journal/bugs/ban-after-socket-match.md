# A `socket` match let banned clients in while the process was down

It was a [known limit](../socket-matches.md), which a model reviewer of the promises counted as a bug.

**Cause.** Without the process, the reconstructed SYN is assigned to a sentinel, and the match examines that instead of the listener.

**Fix, in part.** The process tells the program whether any rule has such a match. Without the process, the program then leaves SYNs to Linux.

**Failed attempt.** For a filter's cookie it submitted a SYN without a socket, as a link-layer broadcast that TCP discards, and took a conntrack entry
for the verdict. A model tester showed that this was worse: `pkttype` rules admitted banned clients or hung the others, and a host without conntrack
served nobody. It was undone.

**Fix, for a filter's cookies and new rules.** The first SYN has no socket, and reaches the application's listener. Its half-open connection, or
its dropped SYN-ACK, is the verdict. An RST removes that connection, and a second SYN, with a sentinel, builds the conntrack entry. The program also
does this if the generation of the nftables ruleset is not the one that the process has read.

Wrong guess: that this may also apply while the process runs. A host's first firewall then counted connections twice until the next self-test. The
process now wakes at each change instead, and attaches its observers at once for a `socket` match.

**Not fixed.** A first such rule that is added while the process is down, with iptables-legacy, which has no generation, or beside SYNPROXY. There
the listener's SYN-ACK would open a connection, so a known match admits nobody. Doing that after every change would stop hosts that work.

**Cost.** While the process is down, a host with such a match issues no cookie. There, and after any change of the ruleset, limits [may count](limit-counts-twice-without-process.md) a connection
twice, and a rule that drops every RST delays its client. Kernels that keep the generation out of `struct net` always pay this without the process.

**Tests.** `test_ban_after_socket_match_holds_without_the_process`, `..._if_added_without_the_process` and
`test_rules_count_each_connection_once_without_the_process` in tests/linux/kernel/test_kernel_netfilter.py.
