# A filter with a small MTU was ready while it dropped sessions' frames

A model tester of the filter found it. With an MTU of 1,450 and a keyring MSS of 1,410, 20 of 20 sessions got no reply to a 4 KiB message.

**Cause.** Readiness compared the MTU only with the keyring's MSS, which does not bind the sessions that Linux negotiated. The card drops their
frames before the program runs.

**First fix, deleted.** Below an MTU of 1,500, a receive length error made the filter unready for 10 s. Frames were lost until `watch` ejected it, and an overloaded
veth, which has one counter for those and for a full ring, was unready too.

**Refusal (F4).** The filter does not start below an MTU of 1,500, and is unready while a later change keeps it there. It cannot know the servers' MTU, since nodes send it nothing,
so a site whose servers all have less says so with `server_mtu`. `insert` still compares the MTUs that the nodes report. Refusing without that key would have locked out every
overlay network, and the keyring's MSS cannot stand in for it, which was the fault.

**Tests.** `test_an_mtu_below_the_servers_is_refused` and `test_filter_is_unready_while_its_mtu_is_below_the_servers` in tests/linux/test_xdp_interface.py.
