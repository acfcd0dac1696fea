# A wrong clock that ran past the expiry ended a retired key

- **Found by** a model tester of the key fixes.
- **Symptom.** A clock stepped to 2 s before the expiry and returned 4 s later. The node refused genuine cookies 118 s early.
- **Cause.** Every reading before the expiry lowered [the monotonic expiry](bug-clock-step-ends-cookies-early.md).
- **Fix.** Only a clock that is at most the skew ahead of its first plausible reading lowers it. After another has passed the expiry, the key returns only with a step
  back to such a clock.
- **Cost.** A clock that is behind when `retire` arrives, is corrected, and is behind again after the expiry gives the same readings. That node accepts the key
  again, but no longer than if it had never been corrected.
- **Tests.** `KeyringState.ClockThatRunsPastTheExpiryAfterAStepOnlySuspendsTheKey`. The simulation's checker no longer excuses every stepped clock, or a restart.
