# A daemon that was down across the announcement opened a second connection

- **Found by** a model developer, by reading [the fix for suspensions](suspension-opens-second-connection.md). A model developer reproduced it.
- **Symptom.** A paused or restarted daemon opened a completion that the suspension had dropped, although the router had moved its flow.
- **Cause.** The daemon looks for the table `inet syntick_unannounced` when it reads a completion from its queue, and the announcement had deleted the table by then.
- **Fix.** The announcement only empties the table. `service-route watch` deletes it 0.5 s after the daemon has reported a keyring, without which it reads no completion.
  Without a running `watch`, `announce` deletes it at once, because nothing else would. The boot's suspension comes with `watch`.
- **Cost.** While the empty table exists, the daemon holds no completion that a rate limit drops, so such a client hangs if it waits for a greeting. That lasts 0.5 s after
  `watch` announces, up to 3.5 s after `announce`, and 16 minutes if `watch` has a wrong admin address.
- **Second fix.** A firewall reload deleted the table too. `watch` now restores it, empty, at its next poll, and the announcement creates it if it is missing.
  That costs one `nft` process for each poll while the table should exist.
- **Open.** A daemon that returns between a reload and that poll, after `announce` without `watch`, or after the 16 minutes (not run). Keeping the table for good
  would hang every client that waits for a greeting behind a rate limit. A fix for all three needs the time of the announcement in the daemon, to compare with each completion's.
- **Test.** `test_a_daemon_that_was_down_across_the_announcement_opens_no_earlier_completion`, and the expected failure
  `test_a_daemon_that_was_paused_across_a_manual_announcement_opens_no_earlier_completion`.
- **Third fix.** A model tester of the second fix found that `watch` did not poll while it waited for the keyring, for up to 30 s after a boot. A daemon that returned
  5 s after a reload in that wait opened the completion. The wait now restores the table too, at the cost of one `nft` process for each of its polls. The test is
  `test_watch_restores_the_table_of_a_suspension_after_a_firewall_reload`.
