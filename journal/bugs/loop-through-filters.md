# Packets looped through the filters

A model tester of the routing files found it. Without the servers' route, 9,256 frames became 444,701.

**Cause.** A failed lookup in the main table fell through to the rule that diverts to the filters.

**Fix.** A `goto` rule takes returned packets past the diversion. An `unreachable` rule came first, and a model tester of the fix showed that it
dropped every SYN-ACK on a router whose clients' route is in a later table.

**Cost.** Two more rules.

**Test.** `test_a_returned_packet_without_a_route_is_not_diverted_again` in tests/linux/test_routing_recovery.py.
