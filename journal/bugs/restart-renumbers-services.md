# A restart that renumbered the services lost their holds

- **Found by** a model tester of the server's tables.
- **Symptom:** a reload added a service at the head of the list, and after a flood the process restarted within the held slot. 20 of 20 clients
  behind a NAT, whose SYN-ACKs were delayed, got two sequence numbers: 10 were reset and 10 hung.
- **Cause:** `held_slots`, `flood_holds` and the inherited policies persist by service index. A reload kept the indexes, but a restart assigned them
  in the file's order.
- **Fix:** a new process gives each service the index that the attached program has for it, and reorders the public addresses to match. No map changes.
- **Rejected:** moving the maps' entries. The old program uses them until the new one is attached.
- **Cost:** after such a restart, `/status` lists the services by index, as it does after a reload. The fleet's commands sort them.
- **A changed port range** counted as a new service, also in a reload, and could lose its index. It now inherits that of a range that it
  overlaps: `ServiceSet.ChangedPortRangeKeepsItsIndex`. Of a range that is split, only the first part does.
- **Test:** `test_restart_with_new_services_at_the_head_of_the_list`. The tester's script now serves 20 of 20.
- **Its policy** still fell back until the self-test, so a model tester saw Linux send 105 to 115 cookies. It now stays, unless a DNAT or TPROXY rule may match
  the range: `test_restart_with_a_changed_port_range_leaves_no_syn_to_linux`.
