# The SYN rules of a container's host were bypassed

- **Found by** a model tester of the fleet's commands.
- **Symptom:** 40 of 40 banned clients were served.
- **Cause:** behind a filter, the host of a published port never sees the SYN. The SYN was rebuilt only inside the container.
- **Fix:** a second server runs on the host; see [the design](../published-ports.md). The host needs that process: without it, the bug remains.
- **Test:** `test_rules_of_the_host_reject_a_syn`, `test_dropped_syn_is_tried_again_until_the_rules_accept_it`.
- **Still open** on a host without a server: `test_rules_of_a_host_without_a_server_reject_a_syn`, expected to fail.

No change of the container's server or the filter can fix that. The host's rules need a SYN on the host's interface. A filter cannot send one for each
completion: it keeps no state, so it cannot hold the completion, and a dropped SYN tells it nothing. The container's server can
inject only on its own link, after the host has reset or passed the completion. Nor can it report the gap, because a host without a server looks
like a cloud's NAT, which has no rules and needs none.
