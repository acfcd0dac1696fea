# An emergency rotation hung clients behind a stateful firewall

It was a known issue from a model tester. A client with a cookie under the revoked key was not reset.

**Cause.** Its completion was passed to Linux to be reset, and the firewall dropped it as invalid.

**Fix.** When all keys change at once, the process keeps the old slot keys for 200 s, only to recognize such completions. The program resets
those itself. At first a restart forgot the keys; they now [outlive the process](held-completion-key-expires.md). A new process reads its
predecessor's lease before it replaces it, which covers a rotation between the two.

**Cost.** They count as both `dead_session` and `refused`.

**Tests.** `test_client_with_a_revoked_cookie_is_reset_behind_a_stateful_firewall`.
