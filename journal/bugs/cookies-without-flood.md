# Clients get cookies without a flood

Superseded in 0.4.0 by [one sequence number](../one-sequence-number.md).

- **Found by** a model review that compared the manual with its earlier promises. P7 had been reworded to allow it.
- **Symptom:** cookies, and so their limits, last for up to 70 s after a flood, a filter, `insert` or `remove`. A large burst of real clients also gets them sooner than on stock Linux.
- **Cause:** both are costs of other fixes. A return to Linux's numbers within a slot [broke repeated SYNs behind a NAT](repeated-syn-across-operation.md), and a later
  start [lost handshakes at a flood's onset](../flood-onset.md). Those bugs were worse.
- **No further fix was tried.**
- **Expected failure:** `test_linux_answers_without_a_flood_or_a_filter`. None covers the burst.
