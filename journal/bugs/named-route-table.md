# `filter-route` saw no filter in the path if table 100 had a name

- **Found by** a model tester of the fleet commands, by reading. A model developer reproduced it.
- **Cause.** `ip` prints a table's name from `rt_tables`, and the script compared that with the number.
- **Fix.** It asks for numbers. No cost.
- **Test.** `test_filter_route_finds_the_routes_of_a_table_that_has_a_name`.
