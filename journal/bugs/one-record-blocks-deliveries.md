# One node's record stopped every delivery

- **Found by** a model tester of the key fixes. A regression of [the nodes' records](second-watch-publishes-revoked-key.md).
- **Symptom.** `stage` reached one server, which lost power, and the lost master copy was copied back from another. No rebooted node got a keyring afterwards,
  and `keys publish` refused. 66 of 90 clients failed.
- **Cause.** Any record of a later generation counted as a revocation, and outweighed all running nodes.
- **Fix.** A record permits a keyring that is one step behind, if it has that keyring's active key without an expiry. If the step was `retire` or `purge`, the node
  drops the previous key. A conflicting record affects only its own node while more nodes authenticate the master copy. The emergency rotation that replaces a lost
  master copy skips a generation if a node is silent.
- **Cost.** A restarted node can go back by one planned step.
- **Tests.** `test_lost_step_that_one_node_recorded_blocks_no_delivery`, `KeyringState.RecordPermitsUndoingOnePlannedStepButExtendsNoKey`.
