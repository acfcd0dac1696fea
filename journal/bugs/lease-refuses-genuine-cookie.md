# The lease refused genuine cookies

- **Found by** model testers of the guards, the filter and the server.
- **Symptom.** A dead server reset its own cookies at the end of its lease. After a brief clock step in a rotation, a server refused
  90 s old cookies. With a lease of a day and slots of 2.5 s it issued none.
- **Cause.** Issuing stopped a sixteenth of the requested lease before the end: 60 s by default, and more than the 4,096 epochs hold for a
  long lease. A retained slot replaced the active key's oldest slot, which has cookies.
- **Fix.** Issuing stops `validity_s` before the lease's real end. If that leaves under 2 s, it lasts for an eighth of the lease and for 2 s. A retained slot replaces one
  without cookies: a retired key's slot that starts after the rotation, or else the newer key's oldest.
- **Set aside.** Eight live keys would need no replacement, but change the layout of both programs' persistent maps.
- **Cost.** A dead server issues for 840 s instead of 900 s.
- **Not covered.** A lease shorter than `validity_s` plus 2 s ends cookies early: no key can both end within the lease and outlast it.
  If a rotation has stalled after
  `activate` for over a minute, all six slots have cookies, and a clock step replaces the oldest of the new key.
- **Test.** `LeaseTest.LastIssuedCookieHasItsWholeValidity`, `LeaseTest.BriefClockStepInARotationKeepsEveryGenuineCookieValid`.
- **Expected failures.** `test_cookie_of_a_dead_server_with_a_short_lease_is_accepted_for_its_validity`: validating beyond the lease would
  keep a leaked key for longer than `key_lease_s` allows. `test_brief_clock_step_in_a_stalled_rotation_keeps_every_genuine_cookie_valid`
  needs the eight live keys.
