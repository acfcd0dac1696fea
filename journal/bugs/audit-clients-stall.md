# The audit's clients and BIRD stalled behind other fleets' system calls

CI found it on a slower machine: six of eight runs were invalid, with heartbeats 0.21 to 0.34 s apart, and `insert` failed in a seventh.

**Cause.** The kernel is not preemptible, and nine fleets shared all CPUs, so niceness protected nobody. A real-time thread on each of 8 CPUs
logged its delays, and `perf` named what ran meanwhile:

| Stall of one CPU | What ran | When |
|---|---|---|
| 0.13 to 0.22 s | `array_map_alloc`, zeroing a large map | Four times at the start of the upgrade test and four times at its rollback, which start the four nodes of 0.2.0 |
| 0.04 to 0.08 s | `ctnetlink_dump_table`, with softirqs disabled | Up to three times per second during a drain: [drain-stalls-cpu.md](drain-stalls-cpu.md) |

The dumps are the likely regression: the audit had begun to let a drain wait 63 s for the flood's half-open sockets. CI's machine was not measured.

The delay line was also a thread of the test. Python 3.11.2 holds the interpreter's lock during `vfork`, which took up to 47 ms.

The rollback runs at 60 s, as does the other tests' `insert`. In one run the filter's BFD session, which has 150 ms, expired there. Pausing the filter's BIRD for
0.25 s during `insert` gives CI's output, followed by "its route is absent". That answer is true, so `insert` is unchanged.

**Fix.** The players, the delay line, the flood, the applications and BIRD have half of the CPUs, and daemons and commands the other half. The delay line is a process.

**Undone.** A rule that accepted gaps over 0.2 s unless they covered a third of an operation, 2% of the run or the edge of an exemption, and a credit for late D-SACKs.
A model reviewer showed records of a node that stalls traffic, and of a lost segment, that passed them. Any such gap invalidates the run, so a hypervisor's stall can still fail CI.

**Result,** with that rule. Nine fleets passed three times on 8 CPUs of a loaded machine. With 60% of each CPU also taken by a real-time thread, four of six runs were invalid for gaps
within the same 30 s, whose cause was not found. The other two passed. A repeat under `perf` gave no result: `ip link` blocked for over 60 s.

**Cost.** The audit can no longer notice, by chance, a node whose start stalls its own BIRD.

**Test.** The audit itself.

**Wrong guesses.** Garbage collection took up to 71 ms, but only before the load began. BPF verification takes 0.3 s, but yields the CPU.

**Leaked namespaces.** A stopped server's sentinel sockets kept its namespace, with three programs and their maps, for 18 minutes. With several test runs on one machine,
that came to 1,100 namespaces and 19 GB, which Linux then tore down beside later tests. The lab now destroys those sockets with the namespace
(`test_namespace_of_a_stopped_server_ends_with_its_testbed`).
