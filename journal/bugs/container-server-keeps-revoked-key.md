# `install-keyring` skipped a container's dead server

- **Found by** a model tester of the operator's tools.
- **Symptom.** After an emergency rotation it exited with 0, the server served 30 of 30 revoked cookies, and 30 of 30 clients with the new key hung.
- **Cause.** `update-lease` listed only the interfaces of its own network namespace.
- **Fix.** It also enters each namespace that has an id in its own, as the peer of a veth device does. It finds them in `/proc` and `/run/netns`.
- **Set aside.** Updating every program of the kernel would also reach the unrelated hosts of a namespace lab.
- **Cost.** Each delivery reads `/proc`. Entering a container needs `CAP_SYS_ADMIN`. A namespace with neither a process nor a name is not found.
- **Test.** `test_install_keyring_revokes_the_key_of_a_dead_server_in_a_container`.
