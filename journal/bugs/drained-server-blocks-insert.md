# A drained server blocked `insert`

Model testers of the fleet commands and of the routing files found it. With a drained server's application stopped, `insert` said that 25% of the
players would be at risk.

**Cause.** An unready server counted with its share, although a draining one gets no new player either way.

**Fix.** A draining server's faults are warnings, and it no longer delays a filter's restoration. A key that it keeps past its expiry is still a risk.

**Test.** `DrainingServerPutsNoPlayerAtRisk`.
