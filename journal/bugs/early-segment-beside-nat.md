# A lost first segment reset the client of a redirected port, or beside SYNPROXY

A model tester of host setups found it. If the final ACK and the first of two segments were lost, 20 of 20 clients were reset.

**Cause.** Two paths gave Linux every segment without a cookie: that for a port without a listener, and that for a host with any SYNPROXY rule.

**Fix.** Both now treat it as an unknown segment, as other hosts do. SYNPROXY still gets bare ACKs, and the segments of its own connections.

**Failed attempt.** At first that applied to every host with NAT. A model tester then hung all sessions in a conntrack zone that the program did not
know, and forwarded sessions after `conntrack -F`. It now needs a redirect that the self-test has seen, a running process, and no rule that may set a
zone.

**Still open.** Such a client is reset with a zone rule, with iptables-legacy's `raw` table, or without the process. On a redirected port, it also is beside
a DNAT or TPROXY rule that may match the service, or iptables-legacy's `nat` or `mangle` table. Those rows of `test_early_segment_draws_no_reset_with_other_rules_or_no_process` are expected to fail.

**`-j CT --notrack`** counted as a zone rule, so the tester's own SYNPROXY ruleset still reset 20 of 20; now it resets none. The process reads the target's flags
from iptables-nft. The unit cannot read iptables-legacy's tables, so a use count of the module above the number of iptables-nft's `CT` targets still counts as a zone rule,
even if it is another namespace's. That costs nothing. Test: the row `ct_notrack` of that test.

**Cost.** After `conntrack -F`, a redirected session waits for one retransmission. Beside SYNPROXY, a client whose ACK to SYNPROXY is lost waits for a retransmission.

**Test.** `test_early_segment_draws_no_reset` in tests/linux/kernel/test_kernel_netfilter.py.

**Later.** A DNAT or TPROXY rule no longer counts if it names another port, address or interface than the service's.
