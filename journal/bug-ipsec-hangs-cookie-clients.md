# Open: behind an IPsec tunnel, a ready server hangs or resets a filter's clients

- **Found by** a model tester of the server, in emulated guests.
- **Symptom:** with a policy-based tunnel and a stateful firewall, 6 of 6 clients got no greeting. Without the firewall, held clients and those that reuse a port
  hung. On an xfrm interface, 6 of 6 were reset. Linux's own cookies served them.
- **Cause** (inferred from `XfrmInTmplMismatch`): a requeued copy or a submission has no security path, so the inbound policy drops it. The cause on an xfrm
  interface is not known.
- **No fix was tried, and there is no test,** for lack of time. Both need a guest, because the development machines have no ESP.
