# On a bridge, an ingress chain could hang cookie clients

A model tester of the fix for bans in a port's ingress chain found this regression.

- **Symptoms:** with `ageing_time 0`, 20 of 20 clients hung. With ifb shaping on the port each waited 1.1 s, and 20 of 20 hung without the process.
  A SYN limit of 25 in the chain failed 8 of 20.
- **Cause:** any ingress chain made the server send its reconstructed SYN through a bridge port. A bridge that learns nothing named no port,
  ifb delivers that SYN after the completion, and the chain saw both the real SYN and the reconstructed one.
- **Fixes:** `ageing_time 0` counts as ports that do not learn. The SYN skips a port that has no chain itself. The program also records each real SYN that has
  passed the bridge's rules, and the first reconstructed SYN of that handshake skips the port within 4 s. A marked SYN is not recorded, because later rules may need the mark,
  and nothing is skipped on a host with a `physdev` match.
- **Cost:** 512 KiB, and on a bridge with such rules a clock reading and a table store for each SYN. Not measured. A ban in those rules misses a handshake whose SYN
  passed up to 4 s before it, as on stock Linux.
- **A shaped port that has rules** still delayed a filter's clients by 1 s, and with `physdev` all cookie clients, and hung them without the process. The shaper precedes the chain, a tc program cannot set `tc_skip_classify`, and no number of passes
  through the backlog outlasts a shaper's queue. A tcx program on each port could pass the SYN around the shaper; it was not built. The path stays, because without it banned clients are served.
- **Fix:** if the SYN has no verdict and its port has a tc ingress hook, one copy of the completion follows it through the port. That copy is an ordinary duplicate, and finds the late verdict,
  as a retransmission does behind NFQUEUE. Of 20 clients, all waited over 0.8 s before, and all hung without the process; now none does.
- **Cost:** for each dropped SYN on a bridge with such rules, a second search for its port. That port's shaper and rules see one more ACK. Not measured.
- **Still open:** the late SYN counts as `firewall_dropped`, and data that arrives before its verdict is dropped. A rejection of it resets no client. If the rules change while the process is down, the SYN goes to the listener,
  whose half-open socket proves an acceptance only directly after the SYN's submission, so the client hangs.
- **Tests:** `test_ingress_chain_of_a_bridge_port_sees_each_connection_once`, `test_shaped_bridge_port_hangs_no_client_without_the_process` and
  `test_shaped_bridge_port_delays_no_cookie_client`. The last two have the expected failures.
