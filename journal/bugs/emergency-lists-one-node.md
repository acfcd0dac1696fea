# An emergency rotation named one of the nodes that kept the leaked key

- **Found by** a model tester of the key commands.
- **Symptom.** With two routed servers excluded, the error named one, and the JSON neither. After a timeout, no excluded node was named.
- **Cause.** `Rotator::check_excluded_nodes` printed the first problem, and ran only after a confirmation.
- **Fix.** It reports all of them, in the error and in a `refused` event, also after a timeout.
- **A twin.** `--exclude` passed a silent filter whose route was `absent`. It may only be cut off, and return with the old key.
- **Cost.** A dead filter needs `syntick remove` before it can be excluded.
- **Test.** `test_emergency_rotation_lists_every_excluded_node_that_keeps_the_old_key`,
  `test_silent_node_is_excluded_only_if_the_router_does_not_use_it`.
