# Standby ignored a shorter hold, and its burst was below 64

- **Found by** a model tester of the filter.
- **Symptom:** after a reload from 3600 s to 2 s, the filter kept answering. With `standby_rate = 20`, 50 SYNs ended standby.
- **Cause:** the hold's end was stored as a deadline that no reload changed, and the burst was capped at one second of the rate.
- **Fix:** a shorter hold moves the deadline by the difference, and the cap is gone. The state's layout is unchanged.
- **Cost:** below 64 SYN/s, up to 63 more SYNs reach the servers at an onset. The time per packet was not measured.
- **Tests:** `Standby.ToleratesTheMinimumBurstAtAnyRate` and `Standby.ShorterHoldAppliesToTheHoldInProgress`.

A model tester of the fix found that raising the rate from 2 to 10,000 then ended standby for 28 s, because the bucket's debt is a time. A higher rate now
clears it: `HigherRateEndsNoStandby`.
