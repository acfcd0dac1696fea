# A dead node kept a stopped rotation's old key valid

- **Found by** a model tester of the key fixes.
- **Symptom.** A node died after all had confirmed `activate`. Ten windows later the old key was still valid, and `watch` had logged nothing.
- **Cause.** `watch` needed every node's reply in one poll.
- **Fix.** The command or `watch` stores the rotation time in `MASTER.activated` when it sees that all have activated. Silent nodes then block nothing.
  `watch` warns if the key has no expiry after a window.
- **No fix possible** for a node that falls silent before its activation: it may still issue with the old key.
- **Test.** `test_watch_retires_the_old_key_although_a_node_fails_after_its_activation`.
