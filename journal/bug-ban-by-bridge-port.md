# A ban by `physdev` missed cookie clients

A model found it while reviewing its own change to [bridges](bug-bridge-with-ingress-chain.md).

- **Symptom:** on a bridge with br_netfilter, a ready server served a client whose SYNs `-m physdev --physdev-in` dropped in INPUT.
- **Cause:** without other rules of the bridge, the reconstructed SYN did not come through a port, so it had none.
- **Fix:** on a host with such a match, it always does. With iptables-legacy, the process infers the match from its module's use count, so it misses one that is built into the kernel.
- **Cost:** that of [rules of the bridge family](bug-bridged-syn-lost.md), also if the match is only in FORWARD. A shaper on the port then delays the server's own cookies too.
- **Test:** `test_ban_by_bridge_port_holds`.
