# A held client that had given up made `detach` fail

The audit of the promises showed it once: `detach` said that cookies still arrive, with no filter in the path.

**Cause,** from reading: a client's RST left its completion held. A submission up to 60 s later opened the connection, reset it, and counted it.

**Fix.** A submission that finds the mark of the client's RST only records the completion. A late copy of such a completion is not
held either: a model tester of the server's tables showed that it evicted its client's next attempt, which then hung.

The audit then failed again, probably because a flood can lose that mark. So `detach` now counts no connection that a submission has opened.
A model tester of the server showed that it then missed a filter while the accept queue stayed full. It now counts a completion when that is first held.

**Cost.** One SipHash for each submission and each cookie connection.

**Tests.** `test_detach_refuses_while_the_cookies_of_a_filter_are_held`, `test_held_clients_that_open_late_in_a_drain_do_not_fail_the_detach`,
`test_held_client_that_has_sent_a_reset_opens_no_connection` and `test_late_copy_of_an_aborted_attempt_leaves_the_next_one_held`.
