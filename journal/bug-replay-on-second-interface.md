# A second interface served a request twice

- **Found by** a model tester of the server's tables.
- **Symptom:** with a process on each of two interfaces, duplicates of 20 requests arrived after a route change, and all were served again. Linux's own cookies do the same.
- **Cause:** each interface's program had its own replay set and hash key.
- **Fix:** the set is the first 16 shards of a map of maps, so two programs can share them with no change of layout. Each steering program holds a small map
  with its network namespace, the hash key and those shards' IDs. A first start looks for one among the kernel's maps. Of two simultaneous starts, the one with
  the higher map ID waits for the other, so there is no lock that a local user could take.
- **Cost:** a first start reads the name of every BPF map. Two sets that the previous release created cannot be merged, because their fingerprints have
  different keys. Such a host needs one `detach` or a reboot.
- **Open:** until then it has the bug, as a model tester confirmed. Adopting the other set at the upgrade would forget the interface's own recent completions,
  whose duplicates are likelier. A fix would check both sets for one cookie lifetime; there was no time to build it. The test's last row is an expected failure.
- **Test:** `test_server_with_two_interfaces_serves_a_duplicate_once`.
