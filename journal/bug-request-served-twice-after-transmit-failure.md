# Open: a request is served twice if its server receives but cannot transmit

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** behind a filter, two servers processed 47 of 996 and 54 of 985 requests. With Linux's own cookies and no filter: 0 of 2,123.
- **Cause** (from reading): the filter completes handshakes for the faulty server, which processes their requests. Once the router moves
  its buckets, each retransmitted request is a valid completion on another server. Servers do not share their replay memory.
- **No fix was tried.** The second server cannot tell this from a lost first transmission, and the first cannot report to it.
  A cookie bound to one server would end it, but any server must accept a genuine cookie.
- **Test:** `test_request_is_served_once_if_a_server_cannot_transmit` is an expected failure. Its scripted client replaces the router and the loss.
