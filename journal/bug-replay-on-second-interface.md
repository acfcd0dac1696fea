# Open: a second interface serves a request twice

- **Found by** a model tester of the server's tables.
- **Symptom:** with a process on each of two interfaces, duplicates of 20 requests arrived after a route change, and all were served again. Linux's own cookies do the same.
- **Cause:** each interface's program has its own replay set and hash key.
- **No fix was built.** The programs would have to share both, which changes the persistent maps, `detach`, and the upgrade of two running processes.
- **Test:** `test_server_with_two_interfaces_serves_a_duplicate_once` is an expected failure.
