# A rotation that stopped before `retire` left the old key valid

- **Found by** a model review of the manual's limits. A restart before `retire` also extended the key's window.
- **Cause.** The expiry counts from the last node's activation, which only the command knew. A restarted node reported its start as its activation.
- **Fix.** `watch` writes and delivers `retire` once every node of the inventory has activated. The expiry counts from that activation, so it is the
  one that the command would have chosen. A restarted node takes its activation time from its [record](clock-step-revives-key.md).
- **Two machines** would choose different expiries for one generation. So only the `watch` whose `MASTER.lock` records the `activate` step retires, and it first
  waits a quarter of a window for a command that is still running.
- **Cost.** `watch` writes the master copy. With single steps, `retire` may find its step done, and then only confirms it.
- **No fix possible without `watch` or the command.** Nodes exchange no messages, so a node sees the same inputs whether or not `activate` has reached
  the others. In one case it must end the old key, and in the other accept its cookies. For the same reason an excluded node counts as issuing until
  its exclusion.
- **Test.** `test_watch_retires_the_old_key_of_a_stopped_rotation`, `test_restart_after_the_activation_does_not_extend_the_window`.
- **Expected failure.** `test_old_key_ends_one_window_after_the_activation`, which runs no `watch`.

## Why the window is 120 to 125 s

A node can compare the expiry only with its own clock, and does not know that clock's offset. Two nodes whose clocks are 5 s apart therefore end the key
5 s apart. The earlier one must still accept the last old cookie for 120 s, so the later one accepts it for 125 s. Counting on each node from the arrival of `retire`
would replace the skew with the delivery's delay, which has no bound.

The expected failures are `test_old_key_expires_exactly_one_window_after_the_activation` and, for a clock that moves after `retire`,
`test_old_key_survives_a_lasting_clock_step`. No test covers a restart before the activation.
