# `watch` retired a key that it could not publish

- **Found by** a model tester of the key fixes. A regression of [the unattended retirement](interrupted-rotation-keeps-old-key.md).
- **Symptom.** Without a `publish_command`, only the master copy advanced, and `status` failed. After any such retirement, a repeated `keys activate` failed.
- **Cause.** `watch` retired before it tested for the command, and `activate` was then two steps behind.
- **Fix.** Without the command `watch` only warns. The lock file records its retirement, after which `activate` publishes and confirms that step.
- **Tests.** `test_watch_without_a_publish_command_only_warns_about_a_stopped_rotation`,
  `test_watch_retires_the_old_key_although_a_node_fails_after_its_activation`.
