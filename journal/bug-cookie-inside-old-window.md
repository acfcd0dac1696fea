# Open: a cookie inside the old socket's window hangs its client

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** one client that reused a tuple hung by chance. With selected sequence numbers 12 of 12 did, on TIME_WAIT and abandoned tuples.
- **Cause** (from reading): a segment for which `SocketWindow::contains` is true goes to the old socket without validation of its cookie.
  The slack is 2^26 for the sequence number, and 4,096 (TIME_WAIT) or `max_window` for the acknowledgement. For a Linux client that reuses
  its port within 4 s, the probability is 2^-20 in TIME_WAIT, and at least 2^-16 after an abandoned download.
- **No fix was tried,** because there was no time for a review. A TIME_WAIT socket's segments could all be validated, relying on the
  replay memory. On an established socket, that would cost hashes for each segment with an old acknowledgement.
- **Test:** `test_cookie_near_the_end_of_a_time_wait_stream_is_answered` is an expected failure. It covers TIME_WAIT only.
