# Publishing another port of a service reset its local sessions

- **Found by** a model tester of the fix for [published ports](../published-ports.md), which caused it.
- **Symptom:** 20 of 20 sessions that a cookie had opened, and that had sent no data, were reset at their first request after the host got its first NAT rule.
- **Cause:** their data had a valid cookie and no conntrack entry, and its record as opened was taken for a refusal.
- **Fix:** a completion that fits a local socket passes. It costs a socket lookup for each forwarded handshake's step.
- **Test:** `test_publishing_another_port_ends_no_local_session`.
