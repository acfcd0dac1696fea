# A filter that returns in a later slot gives a repeated SYN two sequence numbers

Superseded in 0.4.0 by [one sequence number](../one-sequence-number.md).

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** a filter was cut off for 4 s across a slot's end, and BFD restored its route. 33 clients behind a NAT that repeated their SYN hung.
  A cut within one slot hung none.
- **Cause:** the servers' hold ends with the slot, and Linux answers again. The router's restoration is then an
  [insertion without a wait](repeated-syn-across-operation.md#left).
- **Attempt:** a filter that [passes SYNs for 3.5 s after a silence](repeated-syn-across-operation.md#an-unannounced-insertion) passes the test, but was not
  merged. Holding one more slot would cover only short outages, and keep cookies on for 70 s longer after each removal.
- **Test:** `test_return_of_a_filter_in_a_later_slot`, an expected failure.
