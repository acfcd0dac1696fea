# A daemon that was down across the announcement opened a second connection

- **Found by** a model developer, by reading [the fix for suspensions](bug-suspension-opens-second-connection.md). A model developer reproduced it.
- **Symptom.** A paused or restarted daemon opened a completion that the suspension had dropped, although the router had moved its flow.
- **Cause.** The daemon looks for the table `inet syntick_unannounced` when it reads a completion from its queue, and the announcement had deleted the table by then.
- **Fix.** The announcement only empties the table. `service-route watch` deletes it 0.5 s after the daemon has reported a keyring, without which it reads no completion.
  Without a running `watch`, `announce` deletes it at once, because nothing else would. The boot's suspension comes with `watch`.
- **Cost.** While the empty table exists, the daemon holds no completion that a rate limit drops, so such a client hangs if it waits for a greeting. That lasts 0.5 s after
  `watch` announces, up to 3.5 s after `announce`, and 16 minutes if `watch` has a wrong admin address.
- **Not covered.** A daemon that is down for longer than those 16 minutes, and a firewall reload that deletes the table meanwhile. Neither was run.
- **Test.** `test_a_daemon_that_was_down_across_the_announcement_opens_no_earlier_completion`.
