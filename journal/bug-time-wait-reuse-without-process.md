# Open: with tcp_rfc1337, reusing a TIME_WAIT tuple needs the process

- **Found by** a model tester of the server's tables.
- **Symptom:** while the process was down, 20 of 20 clients that reused such a tuple got no reply in 30 s.
- **Cause:** the program removes the old socket with an RST, which that sysctl makes it ignore. Only the process can use `SOCK_DESTROY`.
- **No fix was built.** The program could reset the client if the socket has survived and no process runs. That ends the hang, but still opens no connection,
  and resets clients that a restart would have served.
- **Test:** `test_time_wait_tuple_is_reused_without_a_process` is an expected failure.
