# A restart during a pending activation changed the key within a slot

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** a filter's process was killed and restarted between `activate` and the slot's end. 51 clients behind a NAT that repeated their SYN hung.
  The restart alone hung none.
- **Cause:** only a process that saw the staged keyring delayed the activation. A new one used the new key at once, and a lease 5 s after its process stopped.
- **Fix:** both follow the [slot in the keyring](activation-one-slot-apart.md).
- **Cost:** if `retire` is run without an inventory before that slot ends, the last cookies of a node without a process get less than their window.
- **Test:** `test_restart_of_a_filter_while_an_activation_is_pending`.
