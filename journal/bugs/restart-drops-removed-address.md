# A restarted filter dropped the sessions of a removed address

A model tester of the filter found it. A reload removed an address that the router still diverted. After a later restart, 20 of 20 sessions hung.

**Cause.** Only the running program knew the removed addresses. The new one passed their frames to the host, which dropped them.

**Fix.** A starting filter reads the attached program's services, and keeps returning the frames for all of their addresses. This also covers an address
that left the configuration without a reload. **Cost:** a restart no longer frees those entries, unless the total would exceed 256; it then warns.

**Test.** `test_restarts_keep_returning_the_sessions_of_a_removed_address`.
