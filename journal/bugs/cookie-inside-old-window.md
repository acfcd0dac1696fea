# A cookie inside the old socket's window hung its client

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** one client that reused a tuple hung by chance. With selected sequence numbers 12 of 12 did, on TIME_WAIT and abandoned tuples.
- **Cause** (from reading): a segment for which `SocketWindow::contains` is true goes to the old socket without validation of its cookie.
  The slack is 2^26 for the sequence number, and 4,096 (TIME_WAIT) or `max_window` for the acknowledgement. For a Linux client that reuses
  its port within 4 s, the probability is 2^-20 in TIME_WAIT, and at least 2^-16 after an abandoned download.
- **Fix:** the sequence number must fit too. On an open connection it must lie between the SYN and the end of the receive window. In TIME_WAIT it
  may not be beyond the FIN, nor over 2^16 before it unless the segment acknowledges the server's FIN. Any other segment has its cookie validated.
- **Set aside:** validating every segment of a TIME_WAIT socket. That socket would no longer stop a replay whose record has been evicted.
- **What remains** is a segment that the old connection itself could have sent. With a random initial sequence number, that is about once in 2^36 reuses
  in TIME_WAIT, and once in 2^32 with windows of 64 kB (calculated). A Linux client's advances by 64 kB in 4 ms.
- **Cost:** two more reads of the socket for each lookup, and hashes for a segment outside the receive window.
- **Test:** `test_cookie_near_the_end_of_a_time_wait_stream_is_answered`.
