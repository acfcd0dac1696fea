# `watch` blamed a filter for another filter's cookies

The simulation found it with seed 2, after a change of admission had shifted its random numbers. A filter with a wrong clock left the path,
and 0.7 s later `watch` ejected the healthy one that had replaced it (75 of 106 probes refused).

**Cause.** A refusal was charged to the filter that had forwarded the probe's completion, although the first one had issued its cookie.

**Fix.** A probe is no evidence about a filter's cookies if that filter reported only its completion. **Cost:** none measured.

**Test.** `Seeds/SeedTest.AllPromisesHold/2`.
