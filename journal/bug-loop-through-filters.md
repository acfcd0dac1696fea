# Packets looped through the filters

A model tester of the routing files found it. Without the servers' route, 9,256 frames became 444,701.

**Cause.** A failed lookup in the main table fell through to the rule that diverts to the filters.

**Fix.** An `unreachable` rule for returned packets lies between the two.

**Cost.** One more rule.

**Test.** `test_a_returned_packet_without_a_route_is_not_diverted_again` in tests/linux/test_routing_recovery.py.
