# Deferred accept kept Linux's sequence number (F1)

- **Symptom:** with `TCP_DEFER_ACCEPT` on the listener, a SYN that was repeated across an insertion got two numbers, and a NAT follows only one. Web servers
  commonly set that option, so it was the widest exception to [one sequence number](../one-sequence-number.md).
- **Cause:** a cookie's opening bypasses `tcp_check_req`, which is where Linux ignores the bare ACK.
- **Fix:** the SYN-ACK has the cookie, and the steering program applies Linux's condition itself: a bare ACK opens nothing while the half-open socket has had fewer timeouts than
  the listener defers. Linux gets that ACK with its own number, so it marks the socket as acknowledged and repeats no SYN-ACK, as without syntick.
- **Test:** `test_deferred_accept_has_the_cookie_and_waits_for_data`, and `test_unannounced_insertion[defers_accept]`.

| Option | Result |
|---|---|
| Drop the bare ACK | Not built. Linux would repeat the SYN-ACK at 1, 3 and 7 s, and discard the socket after its fifth repeat instead of opening it. |
| Always translate it | Not built. If the last timeout fires in between, Linux opens a connection with a number that the client does not have. In the last interval the ACK is therefore dropped. |
| Defer within admission | The entry would count as acknowledged, so neither the client's RST nor a completion on an unlisted interface would be recognized. Deferring before admission leaves the entry as it was. |
| Any length of deferral | After an eviction, a rollback or a move to a peer, only the cookie opens the connection, and it is valid for 120 s. So a deferral above 63 s keeps Linux's number. |

**Left:** Fast Open, `TCP_SAVE_SYN` and the other exceptions of docs/server-floods.md. `bpf_sk_assign_tcp_reqsk` takes neither a saved SYN nor data. Nothing at the server can repair such a
handshake afterwards: the NAT has adopted the filter's number, so it drops the client's ACK for Linux's. The filter would have to know of a SYN that it never saw.
