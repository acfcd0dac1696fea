# A `reject with tcp reset` rule resets a client that reuses a port

A model tester found it behind a filter, with a stateful firewall that does not drop INVALID packets first: 20 of 20 clients on the ports of abandoned
connections were reset, and none on stock Linux. 0.2.0 has it too.

- **Cause:** while the completion is held, the client's later segments have no valid cookie, and went to Linux. They are INVALID for the old conntrack entry, and the
  rule's RST fits the new client.
- **Fix:** a completion that meets an open connection sets `kTupleClaimedMark`. A segment with the same acknowledgement number is then dropped, if that number is
  outside the range that the open connection accepts (RFC 5961 section 5.2) and SYNPROXY cannot own the segment.
- **Cost:** one hash for each such completion, and for each segment whose acknowledgement is outside that range. Not measured.
- **Open:** a later segment that arrives before any completion finds no mark, and still draws the RST. Dropping every segment outside the range was rejected
  without a trial: it would end each live session whose numbers netfilter shifts, or for which the lookup finds another flow's socket. A host with a SYNPROXY rule
  still passes the client's bare ACKs; that case has no test.
- **Test:** `test_rule_resets_no_client_on_the_tuple_of_an_abandoned_connection`. Its expected failure shows the missing mark.
