# A dropped service hid another service's refused cookies from `watch`

- **Found by** a model tester of the operator's tools.
- **Symptom.** While the servers' firewalls dropped one service, a running `watch` kept a filter for all 15 s of a cookie fault on another (2 of 2 runs).
- **Cause.** A server has one `OpenFailures`, and `is_evidence_about_cookies` applied its failed controls to every service. The dropped service also took the bursts, of which a filter gets one in 2 s.
- **First attempt.** Comparing the service in `is_evidence_about_cookies` alone ejected the filter after 7 s in 2 of 4 runs, and not within 10 s in the others.
- **Fix.** That comparison, and no burst for a failure that the server's controls on the same service explain. The ejection took 1.3 to 2.5 s in 6 runs.
- **Cost.** None measured. A server still tracks one failing service at a time; a layout with two dropped services was not tested.
- **Test.** `test_watch_finds_refused_cookies_while_another_service_is_dropped`.
