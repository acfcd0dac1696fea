# With tcp_rfc1337, reusing a TIME_WAIT tuple needed the process

- **Found by** a model tester of the server's tables.
- **Symptom:** while the process was down, 20 of 20 clients that reused such a tuple got no reply in 30 s.
- **Cause:** the program removes the old socket with an RST, which that sysctl makes it ignore. Only the process can use `SOCK_DESTROY`.
- **Fix:** with that sysctl, or if the socket survives the RST while no process runs, the program gives Linux a SYN after the stream's end, which removes a TIME_WAIT socket
  whatever the sysctl says. The listener then drops that SYN without a reply, because it has an MD5 option. A FIN flag would do too, and is used on a kernel
  without TCP-MD5, but conntrack calls it invalid.
- **The first version** did so only once the heartbeat was 1 s old. A model tester showed that, in a flood, 10 of 10 clients that waited for a greeting hung if
  the process had just died or paused. Sending the SYN after the RST regardless failed an existing test, probably because the process then destroyed the next TIME_WAIT socket.
- **Cost:** for such a client the firewall sees one more SYN, and `TCPMD5Unexpected` rises.
- **Test:** `test_time_wait_tuple_is_reused_without_a_process`, `test_greeting_reaches_a_time_wait_tuple_just_after_the_process_has_died`.
