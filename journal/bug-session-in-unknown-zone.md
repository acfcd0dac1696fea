# A start hung redirected sessions in a conntrack zone

- **Found by** a model reviewer, from reading; a test confirmed it.
- **Symptom:** if the client's address selects a zone, and the redirected port also has a listener, a session hangs when a server starts, or starts again after `detach`.
- **Cause:** only a cookie's handshake revealed a zone. The program found no entry, and took the session's segments for unknown ones.
- **Fix:** on a host with NAT and a zone rule, such a segment searches all zones.
- **Cost:** on such a host, an ACK flood causes one search of some milliseconds a second, and can delay a session's own search.
- **Test:** `test_redirected_session_in_its_own_zone_outlives_a_start`.

That test found a second bug: beside NAT, a cookie client in such a zone hung, because the reconstructed SYN-ACK falls into another zone. Conntrack now picks
its connection up, as it does without NAT. A redirected client is picked up on the service interface, for its translation, and still hangs if
the rules refuse that:
`test_cookie_client_in_its_own_zone_is_served_beside_nat`.
