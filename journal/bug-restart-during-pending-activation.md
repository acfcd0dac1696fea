# Open: a restart during a pending activation changes the key within a slot

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** a filter's process was killed and restarted between `activate` and the slot's end. 51 clients behind a NAT that repeated their SYN hung.
  The restart alone hung none.
- **Cause:** only a process that saw the staged keyring delays the activation. A new one cannot tell how old the activation is, and uses the new key at once.
- **Design, not built:** the [first slot in the keyring](bug-activation-one-slot-apart.md) covers this too. The lease must then keep the old key until
  that slot, where it now changes 5 s after the process stops.
- **Test:** `test_restart_of_a_filter_while_an_activation_is_pending`, an expected failure.
