# The test of a filter's memory counted pages of its code

`test_memory_is_the_same_after_a_billion_syns_as_after_a_million` failed once on a loaded machine, with 132 KiB of growth against a limit of 64.

- **Cause:** it read the whole resident set. When a flood is first named, about a second after its start, Linux maps 64 to 120 KiB more of the binary (8 runs).
  The first million SYNs can come before that. Anonymous memory grew by 0 to 36 KiB in those runs' first 14 s.
- **Fix:** the test reads anonymous and shared memory, where any state would be. Its limit, load and instants are unchanged.
