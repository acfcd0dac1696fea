# A ready server bypassed a ban of SYNs on a lower device

A model tester of host setups found it. Behind a filter, a banned client of a macvlan was served, although the parent's ingress chain dropped its SYNs.

- **Cause:** the reconstructed SYN starts on the service interface, or on a bridge's port, and so above that chain.
- **Fix, of the status only:** the process walks the devices below the interface, and is unready if one has an ingress chain that certainly bans SYNs for the service.
  It evaluates the rule's test of the flags for a SYN and for an ACK, so the usual drops of sources and of invalid flags do not count: the completion meets those itself.
- **Cost:** such a server is unready, also without a filter, until the chain is on the interface. With such a rule on any other device, each check lists the links.
- **Regression:** a model tester of this fix found that 12 harmless rulesets made the server unready and turned its cookies off, because unknown conditions counted as matches and earlier
  verdicts were ignored. Only a drop whose conditions are all known, and that no packet can skip, counts now, and it leaves cookies on: they answer SYNs that have passed the chain.
  So bans by a named set or a TCP option, or after an `accept`, are unreported again.
- **Still open:** a filter that is in the path regardless has its cookies accepted. Refusing them would reset every other client too. Sending the SYN through the lower device was not
  built: it needs the VLAN's tags and the bond's active member without the process, and a wrong guess or a shaper there hangs every client, as it did [on bridges](bridge-with-ingress-chain.md).
- **Tests:** `test_server_is_not_ready_while_a_lower_device_has_a_rule_for_syns`, and the expected failure `test_ingress_ban_of_a_lower_device_holds`.
- **Second regression:** a model tester found that a dormant table or an `ip ttl` rule made the server unready. Dormant tables are now skipped, at the cost of one dump of the tables
  after each change of a ruleset with an ingress chain. The TTL was taken for an IPv6 source, which has the same offset. The first test covers both.
  `test_ban_by_mss_on_a_lower_device_is_reported` is an expected failure for the unreported ban by `tcp option maxseg`.
