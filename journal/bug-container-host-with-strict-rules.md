# A container's host with strict rules hung a client on a reused port

- **Found by** a model tester of the fix for [published ports](published-ports.md). The previous release resets such a client.
- **Symptom:** if FORWARD drops a new packet that is no SYN, or needs the SYN's mark, 10 of 10 clients hung on the ports of forgotten sessions.
- **Cause:** the old connection may be alive, so the host leaves the completion to conntrack's pickup, which those rules refuse.
- **Fix:** a copy of the completion finds out whether the pickup has left an entry. If not, the SYN is submitted again, and its entry stays.
- **Cost:** one copy for each such completion. On a strict host the rules count that client twice, and the old connection cannot answer the
  container's keepalives, so it is replaced. It had already lost its entry, which none of its client's segments could restore.
- **Tests:** `test_port_of_a_forgotten_session_can_be_reused_where_a_new_connection_needs_a_syn` and `..._where_packets_need_a_mark`.
- **Still open** if only the replies need the mark: the pickup succeeds, without it. That row of the second test is expected to fail. The copy could carry
  the mark and write it to the new entry, but not on kernels that let no program edit one. Not tried.
