# A restored handshake served a banned client

- **Found by** a model tester of the [restoration of discarded handshakes](late-completion-reset-at-onset.md), which caused it.
- **Symptom:** a client withheld its ACK, was banned, and completed after its socket and conntrack entry were gone. With any NAT rule, 4 of 4 were served.
  With a rule that drops a new packet that is not a SYN, a permitted client hung instead.
- **Cause:** the restoration trusted the verdict on the real SYN, and with NAT inserted an established conntrack entry.
- **Fix:** the firewall gets a reconstructed SYN, as for a cookie.
- **Rejected:** skipping that SYN while the real one's entry exists. A ban followed by `ss -K` would still be undone.
- **Cost:** a rate limit counts such a client twice. On stock Linux it would be reset, and counted again when it reconnects.
- **Tests:** `test_ban_after_the_syn_refuses_a_late_completion`. `test_late_completion_is_not_taken_for_a_cookie` had required that a later ban of SYNs be
  skipped, and has lost that rule.
- **Expected failure,** for the cost: `test_rules_count_a_late_completion_once`.
