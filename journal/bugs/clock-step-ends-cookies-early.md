# A clock step ended genuine cookies early

A model review of the manual's limits found it. Both cases need a clock that leaves the allowed skew.

## A step past a retired key's expiry ended that key, even if the clock returned

- **Cause.** Any reading past the expiry was final, so that [a step back cannot revive a key](clock-step-revives-key.md).
- **Fix.** `KeyringState` also keeps the expiry on the monotonic clock: the earliest that any reading before it implies, and at most a window plus twice
  the skew after `retire` arrived. A reading past the expiry always stops the key, but is final only within twice the skew of that time. Otherwise the key
  returns with the clock, until the monotonic expiry at the latest.
- **Cost.** The simulation's checker demanded that any reading past the expiry be final. It now demands a refusal during every such
  reading, and for ever only if the true time is within the skew of the expiry.
- **Not covered.** A process that starts, or gets `retire`, while its clock is past the expiry has no second reading, and ends the key.
- **Test.** `test_old_key_survives_a_brief_clock_step`.

## After a step, a server refused its own cookies of slots that ended over 60 s ago

- **Cause.** The lease [retained slots](../clock-steps.md) for half a validity window.
- **Fix.** It retains them for a whole window while it has one base key, and so three free entries.
- **Cost.** Up to three more hashes for a forged ACK, for 120 s instead of 60 s after a step.
- **No fix possible in a rotation.** Six slots of the fleet and three retained ones would accept 288 of 2^32 numbers, and the forgery bound is 256.
- **Test.** `test_old_cookie_survives_the_correction_of_the_clock`, `LeaseTest.KeysThatIssuedBeforeAClockStepAreRetainedForAWindowOrHalfInARotation`.
