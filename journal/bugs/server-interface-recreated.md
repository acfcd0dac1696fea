# Open: a server's recreated interface resets a filter's clients until the restart

- **Found by** a model tester of hosts' life cycles.
- **Symptom:** 61 clients connected and were reset in about 3 s. No session broke.
- **Cause:** the program ends with the device, but the service route stays. Linux resets each completion until the new process has attached.
- **No fix was built.** The process no longer has the capabilities to load programs, and attaching at once would still race with the first packets.
  The route should be withdrawn when the device is deleted, and announced only once the new one has the program. That moves the server's sessions
  to other servers meanwhile, which may reset them, so it needs the router to keep their buckets.
- **Test:** `test_recreated_interface_resets_no_client_before_the_restart` is an expected failure.
