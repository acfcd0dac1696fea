# After a step that reached no node, `watch` delivered no keyring

- **Found by** a model tester of the operator's commands.
- **Symptom.** `keys rotate` wrote a step, and its publish command failed for every node. A server that rebooted later got no keyring, and reset its
  share of a filter's clients: 32 of 90. `watch` logged nothing.
- **Cause.** `watch` published only a master copy that some node had held.
- **Fix.** A command with an inventory records each step in `MASTER.lock`, after it has checked the nodes, and `watch` delivers a recorded step. It warns
  when it withholds any other master copy.
- **Failed attempt.** Delivering any master copy that is one step ahead also started the steps of `--no-inventory`, which belong to the operator's own tooling.
  `test_master_copy_that_the_fleet_does_not_use_is_not_published` forbids that.
- **Cost.** Interrupting a command no longer keeps its last step from the nodes.
- **Test.** `test_watch_delivers_a_step_that_reached_no_node`.
