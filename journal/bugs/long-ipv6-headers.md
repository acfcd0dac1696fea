# A filter dropped sessions with long IPv6 extension headers

A model tester of the filter found it. 5 of 5 sessions with 600 bytes of destination options hung after an insertion.

**Cause.** The limits of a cookie's handshake, 512 bytes and four headers, applied to every packet.

**Fix.** Both transports follow five headers of any size, which is all that RFC 8200 lets a sender write, and return any segment but a SYN.
Passing every packet beyond the limit was rejected, because a flood could then bypass the filter. A SYN with over 512 bytes of headers is still
dropped, so such a client's `connect()` times out while a filter is inserted.

**Cost.** A truncated frame for a service is copied twice.

**Test.** `test_a_session_with_long_extension_headers_passes` and `test_long_extension_headers_take_no_syn_past_the_filter` in
tests/linux/test_xdp_filter.py.
