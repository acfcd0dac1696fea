# Without a flood, every client of a redirected port hung

A test of the redirected ports found it, minutes after the server began to [record Linux's handshakes](bug-late-completion-reset-at-onset.md).

**Cause.** The completion's own tuple has no socket behind NAT. It matched the record, so the program took the handshake for a discarded one, and replaced its entry.

**Fix.** Only a SYN-ACK that leaves with its socket's own tuple is recorded.

**Cost.** On a translated port, a handshake that Linux discards early is still reset.

**Test.** `test_redirected_session_outlives_its_conntrack_entry` in tests/linux/kernel/test_kernel_netfilter.py.
