# With tcp_rfc1337, reusing a TIME_WAIT tuple needed the process

- **Found by** a model tester of the server's tables.
- **Symptom:** while the process was down, 20 of 20 clients that reused such a tuple got no reply in 30 s.
- **Cause:** the program removes the old socket with an RST, which that sysctl makes it ignore. Only the process can use `SOCK_DESTROY`.
- **Fix:** if the socket survives that RST while no process runs, the program gives Linux a SYN after the stream's end, which removes a TIME_WAIT socket
  whatever the sysctl says. The listener then drops that SYN without a reply, because it has an MD5 option. A FIN flag would do too, and is used on a kernel
  without TCP-MD5, but conntrack calls it invalid.
- **Cost:** for such a client the firewall sees one more SYN, and `TCPMD5Unexpected` rises.
- **Test:** `test_time_wait_tuple_is_reused_without_a_process`.
