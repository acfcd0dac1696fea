# An idle connection is accepted again after a reboot

It is a known issue from a model tester, and still open. A client that has exchanged no data sends its first request to a server that has
rebooted within the cookie's validity, and gets a new connection instead of a reset.

**Cause.** That segment equals the completion of a client whose last ACK was lost, and the replay set is gone.

**No fix was built.** A cookie tells its time only to a slot, so refusing those from before the boot would refuse new clients of the same
slot, and the handshakes that the router moves to this server. A replay set on disk would need a synchronous write for each connection.

**Test.** `test_idle_connection_is_reset_after_its_server_has_lost_all_state` is an expected failure.
