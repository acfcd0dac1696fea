# Without the process, a client with a cookie and a half-open socket was reset

- **Found by** a model tester of the conntrack race fixes. With a dead process and a later change of the ruleset, 4 of 4 such clients of a filter were reset. a031130 served them.
- **Cause.** The reconstructed SYN then reaches the listener and leaves a second half-open socket. `discard_socket` had just removed the first, and suppressed the second
  RST under the same mark of 128 ms.
- **Fix.** A `kSynSent` copy has its own mark.
- **Cost.** Not measured; the fix changes one constant.
- **Test.** `test_cookie_replaces_a_half_open_connection_after_a_ruleset_change_without_the_process`.
