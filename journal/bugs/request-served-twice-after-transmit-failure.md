# Open: a request is served twice if its server receives but cannot transmit

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** behind a filter, two servers processed 47 of 996 and 54 of 985 requests. With Linux's own cookies and no filter: 0 of 2,123.
- **Cause** (from reading): the filter completes handshakes for the faulty server, which processes their requests. Once the router moves
  its buckets, each retransmitted request is a valid completion on another server. Servers do not share their replay memory.
- **No fix is possible under P1.** The second server sees the same packets as if the first transmission had been lost, so it must serve the request. The first
  sees the same as a healthy server until its reply is overdue, so it must accept the completion too. Neither may ask the other.
- **A round trip before each opening** was considered, and not built. It would refuse a genuine completion whose client does not answer a keepalive, add an RTT
  to every cookie connection, and only narrow the fault: a transmitter that fails after that keepalive still leaves a served request unacknowledged.
- **Test:** `test_request_is_served_once_if_a_server_cannot_transmit` is an expected failure. Its scripted client replaces the router and the loss.
