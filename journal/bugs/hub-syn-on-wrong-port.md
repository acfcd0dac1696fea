# On a hub, the reconstructed SYN meets another port's rules

A model tester of the bridge fixes found it. With `ageing_time 0` and two ports, a filter's banned clients were served, and an anti-spoofing rule of the other port hung allowed ones. The server was ready.

- **Cause:** the steering program finds the client's port in the bridge's forwarding database. If nothing is learned, it takes the oldest port that learns no addresses.
- **Fix, with br_netfilter,** which `physdev` needs anyway: it notes the port in the completion's buffer. The backlog and the process lose that note, so the program
  records it by handshake on arrival. The port must still forward and learn nothing, so the SYN teaches the bridge no address.
- **Cost:** 512 KiB, a test of the buffer for each segment without a connection, and behind br_netfilter with such rules a hash and a store. Not measured.
  With `physdev`, a hub's port now has the limits of one that learns: [its shaper](bridge-with-ingress-chain.md) and [a missed reset](bridge-netfilter-reset-missed.md).
- **Left out:** VLAN filtering, because the note has no tag. Forged ACKs are recorded too, and can evict the port of a held completion. Both then take the oldest port, or none. Neither has a test.
- **Open, without br_netfilter:** no fix has been tried. The true port would have to be recorded by a program on each port. Short of that, the server could be unready if several ports learn nothing and one has rules.
- **Tests:** `test_allow_list_by_bridge_port_serves_cookie_clients`, `test_ban_by_bridge_port_holds`, and `test_ban_of_the_newer_bridge_port_holds`, whose last row is an expected failure.
