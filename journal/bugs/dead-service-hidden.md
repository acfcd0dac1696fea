# `status` printed OK while one service was dead

A model tester of the fleet commands found it. With port 7777 dropped by every server's firewall, `status` printed OK in up to 8 of 8 runs.

**Cause.** Each server had one flow for its connection probes, and a success on any service cleared its failures. Players on another
service also excused it.

**Fix.** Each server has a flow for each service. A failure is cleared only by that service, and excused only by that service's players, which
the server's `/status` now counts. `OK` needs a connection for each pair, or beyond 600 pairs, for each server and each service. A port range in
which the probes have not yet found a listener is unverified, and no longer a failure.

**Cost.** `status` and `insert` open one connection for each server and service. Naming a server that opens other connections takes 3 s.

**Tests.** `StatusAndWatchNameTheServersOnWhichOneServiceIsDead` and `test_status_names_a_service_that_the_servers_firewall_drops`.
