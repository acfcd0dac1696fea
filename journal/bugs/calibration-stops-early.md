# The lab underestimated a filter's capacity

CI showed it: `overload.toml` refused 37 attempts where it requires 40, because the filter answered 138% of its measured capacity.

**Cause.** The calibration ended once the flood exceeded the answers by 10%. One slow second at the last step was enough for that.

**Fix.** While the machine can generate it, the calibration raises the flood to 1.5 times the answered rate. The
criteria are unchanged.

**Cost.** Sometimes another calibration of 8 s.

**Test.** `test_shipped_scenario_passes_scaled_down[overload]` and `test_calibration_raises_a_flood_that_does_not_saturate_the_filter`.
