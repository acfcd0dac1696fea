# `watch` ejected healthy filters when two of three servers failed

A tester of the fleet commands found it, by closing two of three listeners.

**Cause.** A burst cycles through the servers, and every third probe was a control, so all controls could reach the one healthy server.
The others' failures then looked like refused cookies.

**Fix.** The control's position rotates, and the failures of a server whose last control failed do not count against a filter. No known cost.

**Test.** `WatchEjectsNoFilterIfTwoOfThreeServersFail`. The ejection for an overloaded link ([probes.md](../probes.md)) is unchanged.
