# Open: probes misjudge filters on a fleet with many services

A model tester of the fix for one dropped service found these. The build before that fix has them too. The causes are from reading, and no fix was tried.

- **A healthy filter is ejected.** With 41 services and a limit of 10 connections/s for the probes' source, 20 of 89 starts of `watch` ejected it. a031130 did so in
  0 of 30, under less CPU load, so this may be a regression. With 9 services and a lower limit, 3 of 56 runs of `insert` undid a healthy insertion. No client failed.
  `list_untested_flows` sends up to 64 connections at once without controls. They exhaust the limit, and later controls open.
  Pacing them, or leaving their failures out of the evidence, may fix it.
- **A cookie fault is missed** for the whole 12 s of a run, in five layouts with two or more failing services. A server's record tracks one failing service.

**Tests.** `test_watch_finds_refused_cookies_while_several_services_fail` is an expected failure. The ejection of a healthy filter has none, because no setting of
the limit made it deterministic.
