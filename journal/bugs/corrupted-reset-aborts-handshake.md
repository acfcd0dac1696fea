# An RST with a bad checksum aborts a handshake

A model tester flipped each bit of a client's TCP header. If that set RST in the last ACK, or in a request whose ACK was lost, the intact
retransmission was reset: 8 of 8 clients, and none with Linux's cookies. 0.2.0 has it too.

- **Cause:** `record_reset` set the abort mark before any checksum test. An RST also erased the record of Linux's own handshake, so a late completion was reset in a flood.
- **Fix:** both call `verify_reset` first. The segment still goes to Linux, which discards it.
- **Cost:** one copy and checksum for each RST, except for those that a flood's shortcut skips. Not measured.
- **Other state that precedes the checksum,** from reading:
  - Unchanged, because a corrupted copy records only what its intact retransmission would: the transmission history, the reset set, the rejection for a closed port,
    and the records of existing or forwarded connections.
  - Unchanged, and not reproduced: a corrupted ACK that fits a half-open socket erases that handshake's record. If Linux then discards the socket, the client is
    reset, as in the known issue of a completion that Linux has ignored. A corrupted completion that conflicts with Fast Open is recorded although Linux sends no RST for it.
- **Tests:** `test_reset_with_a_bad_checksum_aborts_no_handshake` and `test_reset_with_a_bad_checksum_erases_no_linux_handshake`.
