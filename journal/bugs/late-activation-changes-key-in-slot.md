# A late `activate` changed the key within a slot

- **Found by** a model tester of the key fixes. A regression of [the common activation slot](activation-one-slot-apart.md).
- **Symptom.** `activate` reached every node after the slot that it names, as in a resumed rotation. All 100 clients behind a NAT that repeated their SYN failed.
- **Cause.** A late node activated at once, to agree with the others.
- **Fix.** A running node waits for the end of the named slot or of its present one, whichever is later.
- **Cost.** A node cannot tell whether it alone is late. If it is, it differs from the others until its slot ends, which harms only with a route change. So
  `test_loss_of_a_filter_that_reads_an_activation_one_slot_later` is an expected failure again.
- **Test.** `KeyringState.ActivatesWhenTheNamedSlotEndsOrElseThePresentOne`. The simulation's odd seeds now name the slot too.
