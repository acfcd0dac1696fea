# A rejected request is served from a late copy

Open. A model tester that checked a record of clients' requests found it.

- **Symptom:** behind a filter, a drain reset 86 clients. Copies of their requests arrived 7.5 s later, after `announce`, and all 86 were served.
  Stock Linux refuses their SYNs, and served none.
- **Cause, from reading:** only an opened completion enters the replay memory. The server cannot tell a reject from a drop, after which a retransmission must succeed.
- **No fix has been tried.** The egress program could record the handshake when it sees the rule's RST.
- **Test:** `test_rejected_request_is_not_served_later` is an expected failure.
