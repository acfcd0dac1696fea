# Rules that look at a packet's socket

## Problem

The [reconstructed SYN](firewall-enforcement.md) was assigned to a sentinel, and `socket` matches examine an assigned socket instead of
looking up the listener. With NAT the sentinel must be transparent, so `socket transparent 1 accept` let a banned client past a later
ban. The fault is wider than that: without NAT, `-m socket -j ACCEPT` does the same, because the sentinel is not a wildcard listener,
and a rule that admits only the application's listener, by its cgroup or mark, admits no cookie client.

## Options

| Option | Result |
|---|---|
| A sentinel in another namespace, which the matches ignore | Not built. `bpf_sk_assign` refuses it. |
| A plain sentinel, and its port as the SYN's source port | Not built. `connlimit` remembers the tuple, and would count no connection. |
| No socket, and a link-layer broadcast, which TCP discards | Not built. `pkttype` rules drop it, and NOTRACK leaves no entry to read a verdict from. |
| No socket, and a TCP-MD5 option, which the listener discards | Not built. It changes the length, so it bypasses other bans. |
| Be unready if a rule has a `socket` match | Not built. Most such rules only set a mark, and their hosts work. |
| No socket, and a netfilter program that drops the SYN after the rules | Not built. No program can follow conntrack's confirmation, and `connlimit` forgets an unconfirmed entry. |
| No socket; a netfilter program records the verdict, and the self-test's lookup program gives the SYN its private listener | **Chosen.** |

The last rule's successor sets a per-CPU word that the next listener lookup consumes. So the matches find the application's listener, and
only TCP finds the private one. These programs end with the process. The steering program therefore checks for them before each SYN, and
otherwise uses a sentinel as before: while the process is down, a `socket` match is still wrong. A host gets them when the self-test first
meets a firewall, because any hook makes every packet enter netfilter.

Wrong guess: that the packet hash identifies the SYN, as it does at a sentinel. A hook sees every packet. With 65,536 dropped handshakes in the
table, one permitted packet in 65,536 would have admitted a banned client. The upper half of a handshake's hash now depends only on the
source and the sequence number, which destination NAT leaves alone, and the program computes it again.

## Counting a SYN flag twice

A reversed entry learns the client's window scale only from a SYN-ACK, which a bare `tcp flags syn` counted as a second connection. An
invalid IP option would discard that packet between PREROUTING and INPUT, but IPv6 has no equivalent. A second netfilter program now drops
the handshake's other segments right after conntrack. The `raw` table still sees them, and so do all rules while the process is down.
