# A filter never recovered from a recreated interface

- **Found by** a model tester of hosts' life cycles.
- **Symptom:** after a driver reload on an inserted filter, BIRD announced it again without its program. Without `watch`, all sessions hung until a manual restart.
- **Cause:** the link monitor only reported the removal, so systemd had no failure to restart.
- **Fix:** the filter shares the server's `require_same_interface`, and exits with status 1 once the name has a new index.
- **Cost:** one ioctl for each link check. Packets that reach the filter before its restart are still lost.
- **Test:** `test_filter_exits_for_a_restart_when_its_interface_is_recreated`.
