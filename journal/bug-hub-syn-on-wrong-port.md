# On a hub, the reconstructed SYN meets another port's rules

A model tester of the bridge fixes found it. With `ageing_time 0` and two ports, a filter's banned clients were served, and an anti-spoofing rule of the other port hung allowed ones. The server was ready.

- **Cause:** the steering program finds the client's port in the bridge's forwarding database. If nothing is learned, it takes the oldest port that learns no addresses.
- **Open:** no fix has been tried. The true port would have to be recorded by a program on each port. Short of that, the server could be unready if several ports learn nothing and one has rules.
- **Test:** the expected failure `test_ban_of_the_newer_bridge_port_holds`.
