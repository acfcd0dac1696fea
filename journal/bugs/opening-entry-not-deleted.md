# The conntrack entry of the opening ACK was never deleted

- **Found by** a model tester of the fix that [keeps the SYN's entry](reversed-entry-changes-matches.md).
- **Symptom:** a port that was reused within 10 s got a reversed entry, which evaded a `ct original` ban. After `detach --force` and a start, new redirected sessions stalled for 13 s.
- **Cause:** the entry had `IPS_FIXED_TIMEOUT`, for which Linux refuses the new timeout that deletes it. No BPF function clears that flag.
- **Fix:** it has no such flag, and each later stage of the completion cuts its timeout to 10 s. A session with a socket is recognized even beside it.
- **Wrong guess:** that nothing depended on the bug. A rule's RST reached its client only because the next insertion failed. A closed entry now selects that path.
- **Cost:** beside NAT, one conntrack lookup for each stage. If a CPU's backlog loses the completion and its client never repeats it, the entry lasts as long as an idle connection's.
- **Test:** `test_open_connection_has_no_entry_in_the_opening_zone`.

The table's family `inet` also turned IPv6 conntrack on beside IPv4 NAT. Each family now has its own: `test_ipv4_nat_turns_no_ipv6_conntrack_on`.
An earlier release cannot delete it after a rollback. Its rules then match no packet.
