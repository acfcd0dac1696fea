# A ban by `physdev` missed cookie clients

A model found it while reviewing its own change to [bridges](bridge-with-ingress-chain.md).

- **Symptom:** on a bridge with br_netfilter, a ready server served a client whose SYNs `-m physdev --physdev-in` dropped in INPUT.
- **Cause:** without other rules of the bridge, the reconstructed SYN did not come through a port, so it had none.
- **Fix:** on a host with such a match, it always does. With iptables-legacy, the process infers the match from its module's use count, so it misses one that is built into the kernel.
- **Regression:** a model tester of this fix found that a match in FORWARD delayed clients behind a shaper, and that another port's ban hung them on a hub. Only a match that PREROUTING or INPUT
  reaches counts now, and only for a port that has learned the sender. Later fixes cover [ports that learn nothing](hub-syn-on-wrong-port.md). A ban in FORWARD has [another cause](bridge-netfilter-forward-ban.md).
- **Cost:** that of [rules of the bridge family](bridged-syn-lost.md), with iptables-legacy also if the match is only in FORWARD. A shaper on the port then delays the server's own cookies too.
- **Open:** only the process reads the rules, so a first such match or ingress chain that is added while it is down is missed. No fix has been tried.
  The expected failure is `test_ban_by_bridge_port_holds_if_added_without_the_process`.
- **Tests:** `test_ban_by_bridge_port_holds`, `test_ban_of_another_port_of_a_hub_hangs_no_cookie_client` and `test_shaped_bridge_port_delays_no_cookie_client`.
