# `watch` blamed a filter for a server's earlier outage

The simulation found it in the control run of `CheckerDetectsTheDefect/P7`, after a change of admission had shifted its random numbers. A server
was down for seconds while one filter was in the path. A second filter was inserted afterwards, and `watch` ejected the first (72 of 747 probes lost, against 0 of 161).

**Cause.** The second filter counted as a better peer, although it had no sample from the time of the losses.

**Fix.** A peer counts only if the losses have continued since its first sample. **Cost:** none measured.

**Test.** That control run.
