# An allow list by `physdev` hangs cookie clients

A model tester of the bridge fixes found it. The server was ready, and stock Linux served every client.

- **On a port that learns no addresses,** the reconstructed SYN skipped the port, because that port was a guess, and so missed the rule that accepts it.
- **Fix:** the port counts as a guess only if another forwarding port learns nothing either. [Bans](ban-by-bridge-port.md) of a sole such port apply too.
- **Cost:** a second walk of the bridge's ports for an unlearned sender, and a shaper on that port delays cookie clients, as on a port that learns.
- **With several such ports,** the server did not know the port, although release 0.2.0 served these clients. It now [reads it from the completion](hub-syn-on-wrong-port.md).
- **Open, without a rule for `ESTABLISHED`:** clients hang on any port. The likely cause, not traced, is that the completion is requeued on the bridge, without its port.
  No fix has been tried: it would have to pass the port a second time, with its shaper and rules.
- **Test:** `test_allow_list_by_bridge_port_serves_cookie_clients`, with an expected failure for the open case.
