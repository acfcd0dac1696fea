# Open: a rotation that stops before `retire` leaves the old key valid

A model review of the manual's limits found it. A restart or an exclusion before `retire` also extends the key's window.

**Cause.** The expiry counts from the last node's activation, which only the command knows.

**No fix is possible on a node.** If it counted from its own activation, it would refuse the genuine cookies of a node that `activate` has not reached.
The window's extra 5 s are the allowed skew, for the same reason.

**Left to try.** `watch` could run `retire` once every node has activated. It would then write the master copy, which two instances must not both do.

**Test.** `test_old_key_ends_one_window_after_the_activation` is an expected failure.
