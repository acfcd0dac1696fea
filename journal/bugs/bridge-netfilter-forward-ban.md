# Behind br_netfilter, a filter's cookie bypasses the bans of a container's host

A model found it while writing a test for a ban by `physdev` in FORWARD. On a host whose interface is a bridge, a published port served a filter's client whose SYNs FORWARD dropped.
It needs no `physdev`: a plain ban is bypassed too, and holds with `bridge-nf-call-iptables` at 0.

- **Cause:** br_netfilter runs DNAT [before the steering program](bridge-netfilter.md), which then does not recognize the service. The host submitted no SYN at all.
- **Rejected:** counting a `physdev` match in FORWARD as a rule for the port. It only changes the path of a SYN that is submitted.
- **Open:** no fix has been tried. The program could restore the destination from the packet's unconfirmed conntrack entry and requeue it. The data that follows
  would be translated by the SYN's entry, and could overtake the completion.
- **Test:** the expected failure `test_rules_of_a_host_on_a_bridge_reject_a_syn`.
