# A redirected connection destroyed another, live session

A model tester of host setups found it. With two ports redirected to one listener and one source port for both, 23 of 80 sessions were reset.

**Cause.** NAT makes the second flow unique by rewriting its source port. The program read only the translated destination, found the first
flow's socket, and had it destroyed as abandoned.

**Fix.** The program reads the whole translation, and repeats it in the reversed entry.

**Failed attempt.** That alone hung every second connection. Early demultiplexing runs before the source port is translated, and finds the
first socket. NAT detaches that only in an entry's original direction. The program now assigns the right socket to such a flow's packets.

A model tester then did the same with a direct connection to the redirect's target, whose own tuple is the first session's socket. If a segment does
not fit that socket, the program now checks whether the socket's conntrack entry belongs to another flow.

**Cost.** After the first clash, each passed packet costs another conntrack lookup. Such a connection stalls without the program while its twin
exists, so `detach` refuses until it has ended. Recreating its entry in the client's direction would send a packet untranslated in between.

**Test.** `test_two_redirected_ports_share_a_source_port` in tests/linux/kernel/test_kernel_netfilter.py.

**Later.** A connection that [keeps its SYN's entry](reversed-entry-changes-matches.md) needs none of this, and outlives `detach --force`:
`test_connection_with_a_translated_port_outlives_a_forced_detach`.
