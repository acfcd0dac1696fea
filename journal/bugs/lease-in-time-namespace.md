# The lease was wrong in a time namespace

- **Found by** a model tester of the filter.
- **Symptom.** With a negative offset a ready filter answered no SYN. With a positive one, a dead filter's lease did not end.
- **Cause.** The process read its namespace's boot clock, and the BPF program the host's. The monotonic times that they share, such as the
  end of shedding, had the same fault.
- **Fix.** `base/clock.hpp` subtracts the offsets in `/proc/self/timens_offsets`, which it reads at the start.
- **Cost.** One subtraction for each clock reading.
- **Test.** `test_lease_has_its_length_in_a_time_namespace`.
