# A limit on the probes' source undid a good insertion

A model tester of the fleet commands found it. With 30 connections a minute for each source, 5 of 16 insertions were undone with "opens
connections, but none for a cookie", although every player connected.

**Cause.** The control was always sent before the cookie, so it took the one token. A single opened control was evidence enough.

**Fix.** The order alternates, and three controls in a row must open while no cookie does. A server that opens other connections is called
failing only after 3 s. **Cost:** a server that really refuses cookies is named about a second later.

**Test.** `ALimitOnTheProbesSourceIsNoFault`.
