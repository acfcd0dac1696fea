# Open: a clock step ends genuine cookies early

A model review of the manual's limits found it. Both cases need a clock that leaves the allowed skew.

**A step past a retired key's expiry ends that key,** even if the clock returns. An expiry is final, so that
[a step back cannot revive a key](bug-clock-step-revives-key.md). Left to try: convert the expiry to the monotonic clock when `retire` arrives. A clock that
was wrong at that moment would then keep its error.

**After a step, a server refuses its own cookies of slots that ended over 60 s ago.** The lease [retains slots](clock-steps.md) for half a validity window.
Left to try: retain them for a whole window outside a rotation, when three of its six entries are free. During one, the forgery bound leaves room for two.

**Tests.** `test_old_key_survives_a_brief_clock_step` and `test_old_cookie_survives_the_correction_of_the_clock` are expected failures.
