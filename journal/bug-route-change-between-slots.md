# With clock skew, a route change gives a repeated SYN two cookies

Open. A model tester that checked a record of clients' requests found it.

- **Symptom:** with the filter's clock 4.8 s behind, `remove` hung 43 of 121 and 41 of 113 NAT clients that repeated their SYN. With equal clocks it hung none of 118.
- **Cause:** for as long as the skew, filters and servers issue cookies of different slots. That widens [the slot's change](bug-repeated-syn-across-operation.md#left).
- **No fix has been tried.** `insert` and `remove` know every clock's offset, and could wait until all nodes are in one slot. A crash cannot wait.
- **Test:** `test_removal_just_after_the_servers_slot_has_changed` is an expected failure.
