# On a bridge, an ingress chain can hang cookie clients

Open. A model tester of the fix for bans in a port's ingress chain found this regression. That fix stays, because the old bug served banned clients.

- **Symptoms:** with `ageing_time 0`, 20 of 20 clients hung. With ifb shaping on the port each waited 1.1 s, and 20 of 20 hung without the process.
  A SYN limit of 25 in the chain failed 8 of 20.
- **Cause, from reading:** any ingress chain makes the server send its reconstructed SYN through a bridge port. A bridge that learns nothing names no port,
  ifb delivers that SYN after the completion, and the chain sees both the real SYN and the reconstructed one.
- **No fix has been tried.** The server could take that path only for a chain on one of the bridge's ports, and treat `ageing_time 0` like a port that does not learn.
- **Test:** `test_ingress_chain_of_a_bridge_port_hangs_no_cookie_client` is an expected failure for the first symptom. The others have none.
