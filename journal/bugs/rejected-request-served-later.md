# A rejected request was served from a late copy

A model tester that checked a record of clients' requests found it.

- **Symptom:** behind a filter, a drain reset 86 clients. Copies of their requests arrived 7.5 s later, after `announce`, and all 86 were served.
  Stock Linux refuses their SYNs, and served none.
- **Cause:** a rejected completion was recorded only as released, which ends its hold but lets a copy open the connection.
- **Fix:** the reset records it as settled, and as rejected. A later copy gets the server's own RST again, because a stateful firewall would drop it
  before Linux could answer, and a client whose first RST was lost would hang.
- **Set aside:** the server's own RST for every replay. A redirected session's retransmission can look like one, and Linux still delivers that.
- **Cost:** a rejected handshake takes two entries of the replay memory instead of one. A client whose RST was lost is reset even if the rule is gone by then.
- **Tests:** `test_rejected_request_is_not_served_later` and `test_rejected_client_whose_reset_is_lost_gets_another`.
