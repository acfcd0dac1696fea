# With clock skew, a route change gave a repeated SYN two cookies

Superseded in 0.4.0 by [one sequence number](../one-sequence-number.md).

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** with the filter's clock 4.8 s behind, `remove` hung 43 of 121 and 41 of 113 NAT clients that repeated their SYN. With equal clocks it hung none of 118.
- **Cause:** for as long as the skew, filters and servers issue cookies of different slots. That widens [the slot's change](repeated-syn-across-operation.md#left).
- **Fix:** `insert`, `remove` and a restoration by `watch` take the clocks' offsets from their last poll. From 2 s before the first node changes its slot, they wait
  until the last one has. The cookie requests continue meanwhile, so the servers hold the new slot too. Only a spread that the replies' delays cannot explain counts.
- **Gain:** each flow now meets one change of the slot, as without a change of the route. With the filter 4.8 s ahead and 25 clients a second that each lost a SYN-ACK,
  80 of 219 got two numbers across `remove` before the fix, and 25 of 223 after it, in one run each. If the flows move to a node that is ahead, as in the symptom,
  the change only brought their one slot change forward. By reasoning, the wait then saves no client of a steady stream: as many meet the filter's own change.
- **Cost:** with skew, a planned change waits up to the skew plus 2 s, once a slot: at 5 s, one in ten does. With clocks within 10 ms, none does.
  Without probes, `insert` and `remove` poll once more.
- **Tests:** `test_route_changes_with_skew.py` and `slot_wait_test.cpp`.
- **Open: a change that cannot wait.** A failure and a change by hand have no command. A wait before an ejection, beside an unready filter, with a clock beyond the
  skew, or before an insertion under a flood would fail far more clients than it saves. A route command that takes over 2 s may also end between the slots.
  The two nodes exchange no message, so neither can know the other's slot. `test_removal_just_after_the_servers_slot_has_changed` stays an expected failure.
