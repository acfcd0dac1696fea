# A light ACK flood hung the clients whose cookies had expired

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** after 100 s of 170 forged ACKs a second, 20 of 20 clients that waited for a greeting got no reset for an expired cookie. Without the flood, or with
  a request, all were reset.
- **Cause:** the budget for first transmissions covers about 50 searches a second. Beyond it a bare ACK was dropped unless its key was revoked, and nobody repeats one.
- **Fix:** a bare ACK that an expired key validates needs no search either.
- **Cost:** none, since the process already tested those keys. Above the program's sampling limit of 200 a second for each CPU, such a client may still hang.
- **Not a bug:** behind a firewall that drops a new packet without a SYN, 20 of 20 hang without a flood, as they do with Linux's own cookies.
- **Test:** `test_client_with_an_expired_cookie_is_reset_without_a_search_budget`.
