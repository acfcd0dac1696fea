# A start hung redirected sessions in a conntrack zone

- **Found by** a model reviewer, from reading; a test confirmed it.
- **Symptom:** if the client's address selects a zone, and the redirected port also has a listener, a session hangs when a server starts, or starts again after `detach`.
- **Cause:** only a cookie's handshake revealed a zone. The program found no entry, and took the session's segments for unknown ones.
- **Fix:** on a host with NAT and a zone rule, such a segment searches all zones.
- **Cost:** on such a host, an ACK flood causes one search of some milliseconds a second, and can delay a session's own search.
- **Test:** `test_redirected_session_in_its_own_zone_outlives_a_start`.

That test found a second bug: beside NAT, a cookie client in such a zone hung, because the reconstructed SYN-ACK falls into another zone. A pickup, as without NAT,
still hung a redirected client under strict rules. A rule of the server's own table now takes the zone from a reconstructed segment's urgent pointer; `nft` could not
load a saved rule that takes it from the mark. That costs two more segments on `lo` for a cookie connection in a zone other than 0:
`test_cookie_client_in_its_own_zone_is_served_beside_nat`.

A model tester found the same hang in zone 0, with NOTRACK on `lo` and an anti-spoofing rule. That zone rule overrides NOTRACK, so it is now the second choice there:
`test_cookie_client_is_served_with_untracked_loopback_and_strict_rules`.
The self-test's reversed entry does not use it yet, so without strict rules that server is unready: `test_server_is_ready_with_untracked_loopback_beside_nat`, expected to fail.
