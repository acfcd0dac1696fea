# A copy of a SYN revived an aborted handshake

- **Found by** a model review of the table of Linux's handshakes.
- **Symptom:** in a flood, Linux discarded a handshake and answered a copy of its SYN, and the client then aborted. After another copy of the SYN,
  the delayed completion gave the application a connection.
- **Cause:** `reserve_linux_handshake` kept `first_fingerprint` when it reused an erased entry, which a tuple's next SYN usually does.
- **Fix:** it zeroes that field. **Cost:** none.
- **Test:** `test_copy_of_a_syn_does_not_revive_an_aborted_handshake`.
