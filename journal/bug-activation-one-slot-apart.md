# Open: nodes activate a key one slot apart

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** `activate` ran 1 s before a slot's end, with clocks 4 s apart. In the next slot `remove`, `insert` and a filter's failure hung 49, 49 and 48
  clients behind a NAT that repeated their SYN. With `activate` 6 s before the end, none hung.
- **Cause:** `KeyringState::replace_keyring` activates at the end of the slot in which the node reads the keyring. If the delivery spans a slot's end,
  a filter and a server issue different cookies for a whole slot.
- **Design, not built:** `activate` writes the new key's first slot into the keyring, far enough ahead to cover the delivery and the clock skew. It
  changes the keyring's format, and the moment on which `retire`, the audit and the rotation scenarios depend, so it was not attempted without time for review.
- **Test:** `test_loss_of_a_filter_that_reads_an_activation_one_slot_later`, an expected failure.
