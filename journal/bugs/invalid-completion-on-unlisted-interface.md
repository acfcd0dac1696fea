# A completion on an unlisted interface hung behind `ct state invalid drop` (G6)

- **Cause:** conntrack has seen Linux's number, so the cookie's ACK is invalid. The server recognized such a completion only by Linux's RST, and the rule left none.
- **Fix:** the observer's program after conntrack runs on every interface. It flags the handshake of an invalid ACK that has the cookie's number. A netfilter program can neither
  write nor redirect a packet, so the egress program turns Linux's next SYN-ACK into the completion, as it does with the RST.
- **Cost:** the connection opens after 1 s. Each invalid or untracked ACK costs one map lookup.
- **Test:** `test_completion_on_an_unlisted_interface`.

**Left:** the data in that segment is lost, and the client repeats it. 0.3.0 served a request there whose client had reset the connection at once, and this release does not.
Keeping the data needs a program that sees the packet on an interface which may be a millisecond old. Only a netfilter hook on every host does, and every packet would pay for it.
