# With `physdev`, a rule's TCP reset leaves a cookie client hanging

A model found it while testing its fix for [ports that learn nothing](hub-syn-on-wrong-port.md); the build before that fix has it too. With `-j REJECT --reject-with tcp-reset`, stock Linux
refused the client, and a cookie client timed out. The application never saw it.

- **Likely cause, not traced:** Linux sends the RST for a packet from br_netfilter directly on its port, past the egress program on the bridge. The SYN then counts as dropped.
  It worked while the port had the first link-local route, which gives it that program.
- **Open:** no fix has been tried. It needs that program on each port, where it would also run for the traffic of every guest.
- **Test:** the expected failure `test_rule_resets_a_cookie_client_behind_bridge_netfilter`.
