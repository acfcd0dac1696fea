# A wrong clock that ran past the expiry ended a retired key

- **Found by** a model tester of the key fixes.
- **Symptom.** A clock stepped to 2 s before the expiry and returned 4 s later. The node refused genuine cookies 118 s early.
- **Cause.** Every reading before the expiry lowered [the monotonic expiry](clock-step-ends-cookies-early.md).
- **Fix.** Only a clock that is at most the skew ahead of its first plausible reading lowers it. After another has passed the expiry, the key returns only with a step
  back to such a clock.
- **Cost.** A clock that is behind when `retire` arrives, is corrected, and is behind again after the expiry gives the same readings. That node accepts the key
  again, but no longer than if it had never been corrected.
- **No fix is possible for both.** One clock is right, steps forward past the expiry and returns. The other is behind, is corrected and falls behind again. If `retire` comes late
  by the same amount, the keyring and every reading of both clocks are equal, but the first node must accept the key and the second must refuse it. Only another source of time could tell.
  `test_expired_key_stays_invalid_when_the_clock_falls_behind` is an expected failure.
- **Tests.** `KeyringState.ClockThatRunsPastTheExpiryAfterAStepOnlySuspendsTheKey`. The simulation's checker no longer excuses every stepped clock, or a restart.
