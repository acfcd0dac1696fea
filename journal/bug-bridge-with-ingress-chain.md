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
- **Still open:** a filter's cookie on a shaped port that has rules. The shaper precedes the chain, a tc program cannot set `tc_skip_classify`, and no number of passes
  through the backlog outlasts a shaper's queue. A tcx program on each port could pass the SYN around the shaper; it was not built. The path stays, because without it banned clients are served.
- **Tests:** `test_ingress_chain_of_a_bridge_port_sees_each_connection_once` and `test_shaped_bridge_port_delays_no_cookie_client`, whose last row is an expected failure.
