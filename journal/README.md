# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time, with the file names
of its time; [docs/](../docs) describes the present. [bugs/](bugs) has one file for each bug that was fixed or attempted by itself. Many fixes up to
release 0.3.0 were later deleted with their mechanism.

## Cookies and keys

- [Cookie layout](cookie-layout.md)
- [The first RTT sample, and cookie revision 3](first-rtt-sample.md)
- [Keyring: slots, sources and hand-over to workers](keyring.md)
- [Rotation](rotation.md)
- [Handshakes in flight across a clock step](clock-steps.md)
- [The first expiry is final, and an unwritable record makes a node unready](key-expiry.md)
- [One key lease of 60 s](key-lease.md)
- [The filter's program without its process](filter-lease.md)

## The server

- [Kernel backend: steering, handoff and state](kernel-backend.md)
- [The server: Linux until a flood, cookies in the tc program](server-in-kernel.md), partly superseded by [one-sequence-number](one-sequence-number.md)
- [One sequence number: the cookie in Linux's SYN-ACKs](one-sequence-number.md)
- [One server process for a network namespace](one-daemon.md)
- [The layouts that an upgrade depends on are compile-time assertions](map-inheritance.md)
- [Without the process, defer instead of deciding by a second method](deferral-without-the-process.md)
- [The completion's stages as one pure function](completion-state-machine.md)
- [A server's start, and the RTNL lock](server-start.md)
- [A server's reboot](server-reboot.md)
- [The server's self-test](self-test.md), partly superseded by [supported-host](supported-host.md)
- [A server under a flood of completed handshakes](handshake-floods.md)
- [The onset of a flood at a server](flood-onset.md), partly superseded by [one-sequence-number](one-sequence-number.md)
- [Which SYNs a server may answer](reply-routes.md)
- [More routes than the server mirrors](large-route-tables.md)
- [A server as its own filter](server-xdp.md)
- [What a packet costs a server](server-packet-cost.md)
- [The spliced handshake, and why it lost](spliced-handshake.md)

## Admission

- [Admission without the SYN](admission.md), partly superseded by [tuple-challenges](tuple-challenges.md)
- [Held completions: restarts, a deadline, and ACK floods](held-completions.md)
- [Resetting dead sessions within a CPU budget](dead-session-search.md)
- [A reused tuple is proved by a nonce](tuple-challenges.md)
- [A reset is not remembered](unrecorded-resets.md)

## Hosts and firewalls

- [One kind of host, and no rule is read](supported-host.md)
- [Opening a connection beside NAT](opening-beside-nat.md)
- [Letting the host's firewall decide](firewall-enforcement.md), partly superseded by [opening-beside-nat](opening-beside-nat.md)
- [Connections that the rules counted twice](connections-counted-twice.md)
- [Firewall rules that match SYNs](firewall-rules.md), superseded by [firewall-enforcement](firewall-enforcement.md)
- [Rules that look at a packet's socket](socket-matches.md), superseded by [deferral-without-the-process](deferral-without-the-process.md)
- [Published ports behind a filter](published-ports.md)
- [The server on hosts that do more than listen](server-host-setups.md), partly superseded by [supported-host](supported-host.md)

## Sessions and routes

- [Sessions that survive any router](session-directory.md)
- [Relays for the feeds](feed-relays.md)
- [A total order on claims](claim-order.md)
- [A server without its programs](reset-guard.md)
- [Screening forged segments](screening.md)
- [Draining and announcing from the daemon](drain-and-announcement.md)
- [A router with only BGP, BFD and plain ECMP](plain-ecmp.md)
- [Routes that never end a session](routing.md), superseded by [plain-ecmp](plain-ecmp.md)
- [The tunnel between servers](forwarding-tunnel.md)
- [One arbiter for each handshake](handshake-arbiter.md)
- [Moving flows in `lab/run`](lab-moved-flows.md)

## The filter

- [Answering SYNs on vector lanes](lanes.md)
- [Looking up 256 services](service-set.md)
- [A cheaper lookup of repeated SYNs](known-syn-tags.md)
- [The DPDK filter's speed](dpdk-speed.md)
- [The DPDK filter's cache misses](dpdk-memory.md)
- [DPDK workers steal SYNs from each other](dpdk-work-stealing.md)
- [Load shedding](load-shedding.md)
- [Proven sources](proven-sources.md)
- [Reading database exports as proven sources](proven-source-exports.md)
- [Limiting each source's completed handshakes](source-connection-rate.md)
- [A million blocked prefixes](blocked-sources.md)
- [Floods to the other ports of a service's address](other-ports.md)
- [Tunnel I/O](tunnel-io.md)
- [The filter's AF_XDP transport](xdp-transport.md), superseded by [xdp-every-syn](xdp-every-syn.md)
- [Offload, and the veth benchmark](xdp-offload.md)
- [Every SYN in the XDP program](xdp-every-syn.md)
- [Overload of the XDP program](xdp-overload.md)
- [A tunnel filter beyond the rate that it can read](tunnel-early-drop.md)
- [An overloaded filter stays in the path](overloaded-filter-liveness.md)
- [The filter on real drivers](real-drivers.md)
- [A second program for the filter, on DPDK](dpdk-transport.md)

## Operations

- [Health is a real handshake](probes.md)
- [`insert` proves that no flow moves before it diverts a player](flow-proof.md)
- [Judging a filter from outside: `watch`, and the check after `insert`](watch.md)
- [What `watch` restores, and which servers count](route-restoration.md)
- [`watch` inserts the filters at a flood, with the commands of a restoration](auto-insertion.md)
- [Polling 600 nodes](fleet-status.md)
- [Naming floods on the node](flood-detection.md)
- [One sample ring for flood reports and captures](flood-reports.md)
- [Explaining real captures](explain.md)
- [Node runtime, input files and build time](node-runtime.md)
- [Packages and service privileges](packaging.md)
- [Debian 13](debian-13.md)
- [A filter is blamed only if its probes fail while their controls succeed](control-probes.md)

## Measurements

- [Baseline](baseline.md)
- [Benchmarks against their goals, and single runs](benchmark-goals.md)
- [The figures of release 0.1.0](release-figures.md)
- [The real product at the customer's size](customer-size.md)
- [The main job on one DPDK filter, and where its time goes](one-filter.md)
- [Mixed floods, bots and peers in the lab, and the generator's floor](mixed-flood-lab.md)
- [The main job at 100 M and under a mixed flood: where the time goes, and every run](hundred-million.md)
- [Separate machines](separate-machines.md)
- [Speed of the whole lab](whole-system-speed.md)
- [Why the namespace lab failed at full size](faults-at-peak.md)

## Labs and tests

- [The flood and client generators](generators.md)
- [The scenario runner](lab-runner.md)
- [Linux nodes in the scenario lab](linux-nodes.md)
- [The namespace lab and the routing configuration](namespace-lab.md)
- [Saturating the servers in the Linux demo](starvation-stage.md)
- [Simulation, reference implementation and fuzzing](simulation.md)
- [The audit](audit.md)
- [Testing the server against stock Linux](server-tests.md)
- [Testing on real drivers, in emulated guests](emulated-guests.md)
- [Deterministic tests](deterministic-tests.md)
- [Fault tests at their full strictness](restored-tests.md)
- [The time of `make test`, and invalid runs](test-time.md)
- [The time of CI at 47 minutes](ci-time.md)
- [The source layout, and the server's size](source-layout.md)
