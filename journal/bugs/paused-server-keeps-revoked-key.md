# `install-keyring` skipped a paused server

- **Found by** a model tester of the key fixes.
- **Symptom.** A stopped process's program admitted 90 of 90 revoked cookies.
- **Cause.** `update-lease` left the lease to any process that existed.
- **Fix.** It also updates the lease if the process's heartbeat is 2 s old.
- **Cost.** A process that resumes may write its old keys once more before it rereads its source.
- **Still open.** A process that pauses less than 2 s before the delivery, or dies or pauses before it has read the file, keeps the key until it resumes or its unit
  restarts it. Waiting for each process would delay every emergency rotation by up to a second for each batch of nodes; that was not tried.
- **Test.** `test_install_keyring_revokes_the_key_of_a_paused_server`, with an expected failure for the open case.
