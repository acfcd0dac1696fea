# A second interface served a request twice

- **Found by** a model tester of the server's tables.
- **Symptom:** with a process on each of two interfaces, duplicates of 20 requests arrived after a route change, and all were served again. Linux's own cookies do the same.
- **Cause:** each interface's program had its own replay set and hash key.
- **Fix:** the set is the first 16 shards of a map of maps, so two programs can share them with no change of layout. Each steering program holds a small map
  with its network namespace, the hash key and those shards' IDs. A first start looks for one among the kernel's maps. Of two simultaneous starts, the one with
  the higher map ID waits for the other, so there is no lock that a local user could take.
- **Cost:** a first start reads the name of every BPF map.
- **After an upgrade in place** the bug remained, as a model tester confirmed: two inherited sets cannot be merged, because their fingerprints have different keys.
  Adopting the other set would forget the interface's own recent completions, whose duplicates are likelier, and its key also hashes four other tables.
- **Second fix:** every start looks for a published set with another key. If there is one, the program reads and writes both, and publishes that one.
  Connections from before the upgrade stay known only to their own interface.
- **Cost:** such an interface hashes each completion twice, until a `detach` or a reboot. Every start reads the name of every BPF map.
- **Test:** `test_server_with_two_interfaces_serves_a_duplicate_once`.
- **After `detach --force`** of an upgraded interface, a model tester saw duplicates served again: the detach published that interface's private set, and the next start
  linked to it, because it was the newest.
- **Third fix:** the newest description is always that of the common set. A detach retains both sets, in that order, and a start publishes only the common one.
- **Cost:** a restart reads the name of every BPF map twice. A start links to one other set at most, so after forced detaches of two upgraded interfaces,
  the connections that the first one opened before its upgrade are forgotten.
- **Test:** `test_interfaces_share_replays_after_a_forced_detach_of_an_upgraded_one`.
- **Open:** that loss needs three upgraded interfaces, since with two the only other set is linked. A description does not name its interface, so a start cannot
  choose its own former set; no fix was tried. `test_replay_from_before_an_upgrade_is_refused_after_forced_detaches` is an expected failure.
