# A container's host with strict rules hung a client on a reused port

- **Found by** a model tester of the fix for [published ports](../published-ports.md). The previous release resets such a client.
- **Symptom:** if FORWARD drops a new packet that is no SYN, or needs the SYN's mark, 10 of 10 clients hang on the ports of forgotten sessions.
- **Cause:** the old connection may be alive, so the host leaves the completion to conntrack's pickup, which those rules refuse.
- **Failed attempt** (9549030): a copy of the completion checked whether the pickup had left an entry. If not, the SYN was submitted again, and its
  entry stayed. That served the client, unless only the replies needed the mark.
- **Why it was reverted:** a missing entry does not prove a permanent refusal. The copy overtakes a pickup in NFQUEUE, and a rate limit drops it only
  once. With either rule, another model tester's [delayed ACK](delayed-ack-on-published-port.md) reset 4 of 4 live sessions, and none
  before the attempt. That is worse than a new client that hangs.
- **Fix:** the host first [probes the old connection](delayed-ack-on-published-port.md). If that is silent, and the new client has answered a probe,
  the SYN's entry stays. Without that answer, the completion is still left to the pickup.
- **Tests:** `test_port_of_a_forgotten_session_can_be_reused_where_a_new_connection_needs_a_syn` and `..._where_packets_need_a_mark`.
