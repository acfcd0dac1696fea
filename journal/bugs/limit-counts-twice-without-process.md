# Without the process, a rate limit reset permitted clients

- **Found by** a model tester of the fix for [`socket` matches](ban-after-socket-match.md), which had caused it. After any change of the ruleset, the rules of `ufw limit` reset 3 of 5 permitted clients.
- **Cause:** one SYN went to the listener for the verdict, and a second one built the conntrack entry.
- **Fix:** the half-open socket is the verdict, and its SYN's entry stays. A SYN-ACK, a SYN and a SYN-ACK on `lo` give that entry the cookie's sequence numbers, as after a lost packet.
- **Wrong guess:** that the entry's zone is known. In a new zone, the RST's helper entry hid it, and sessions stalled. The zone is now searched first.
- **Still open:** if Linux answers with a cookie, there is no socket, and the second SYN remains. A SYN-ACK alone is no verdict, because a tarpit or TPROXY rule also sends one.
  A match of SYN flags that covers `lo` and established connections counts the SYN on `lo`.
- **Tests:** `test_rules_count_each_connection_once_without_the_process`, with an expected failure, and `test_changed_rules_hold_without_the_process`.
