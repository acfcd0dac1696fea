# Partly open: behind an IPsec tunnel, a ready server hangs or resets a filter's clients

- **Found by** a model tester of the server, in emulated guests.
- **Symptom:** with a policy-based tunnel and a stateful firewall, 6 of 6 clients got no greeting. Without the firewall, held clients and those that reuse a port
  hung. On an xfrm interface, 6 of 6 were reset. Linux's own cookies served them.
- **Cause** (inferred from `XfrmInTmplMismatch`): a requeued copy or a submission has no security path, so the inbound policy drops it. On an xfrm
  interface, the packets probably keep an Ethernet header that the link type denies; that was not verified.
- **Not tried:** serving these clients. A redirect clears the security path, and no BPF helper sets one. `disable_policy` on the interface would admit clear text.
- **Fix of the readiness:** the server refuses an xfrm interface. It is unready while an inbound tunnel policy covers a service and a network of clients.
  Other clients keep their cookies.
- **Cost:** it is unready also if that tunnel begins before the filters, where it would work.
- **Open:** a policy for one client address leaves it ready. That address is usually the tunnel's own peer, whose SYN no filter sees, and an administrator's login
  must not change the readiness.
- **Tests** (in a guest, for ESP): `test_ipsec_tunnel_for_a_network_makes_the_server_unready`, `test_server_refuses_an_xfrm_interface`, and the expected failure
  `test_ready_server_opens_a_cookie_from_an_ipsec_tunnel_for_one_address`.
