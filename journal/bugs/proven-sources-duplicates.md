# `proven_sources` refused a login log of few addresses, and IPv4-mapped prefixes

A model tester of the filter found it. 8.4 M rows with 1,000 addresses "exceeded 8388608 sources", and `::ffff:198.18.0.1/128` was an error.

**Cause.** The limit counted rows. A prefix length was read as IPv4's whenever the address was.

**Fix.** Rows beyond the limit are sorted, and those that another row covers are dropped before the limit applies. A mapped address takes a length
of either form.

**Cost.** A file with over 8 M rows is sorted at the start.

**Test.** `LimitCountsDistinctSources` and `MappedAddressMayHaveAPrefixLength` in tests/filter/proven_sources_test.cpp.
