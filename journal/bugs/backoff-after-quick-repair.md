# A quickly repaired filter stayed out for up to 320 s

A new test of the ejection deadline found it, by correcting a filter's clock as soon as the route command had run. The restorations took 10, 20 and 40 s, not 2 s.

**Cause.** `watch` first saw the route as ejected when the filter was already fit, and so took the cause for one that only a trial can test.

**Fix.** No backoff applies if the filter was incompatible in the 2 s before.

**Test.** `RestoresAFilterInTimeThatWasRepairedDuringItsEjection`.
