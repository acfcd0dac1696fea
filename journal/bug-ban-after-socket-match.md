# A `socket` match let banned clients in while the process was down

It was a [known limit](socket-matches.md), which a model reviewer of the promises counted as a bug.

**Cause.** Without the process, the reconstructed SYN is assigned to a sentinel, and the match examines that instead of the listener.

**Fix, in part.** The process tells the program whether any rule has such a match. Without the process, the program then leaves SYNs to Linux.

**Failed attempt.** For a filter's cookie it submitted a SYN without a socket, as a link-layer broadcast that TCP discards, and took a conntrack entry
for the verdict. A model tester showed that this was worse: `pkttype` rules admitted banned clients or hung the others, and a host without conntrack
served nobody. It was undone.

**Not fixed.** A filter's cookies, a first such rule that is added while the process is down, and an iptables-legacy that is built into the kernel.
Pinned links would not help: only a listener can take the SYN from a lookup program, and it ends with the process.

**Cost.** The process lists the rules after each change. While it is down, such a host issues no cookie. An iptables rule of any namespace counts.

**Test.** `test_ban_after_socket_match_holds_without_the_process` in tests/linux/kernel/test_kernel_netfilter.py.
