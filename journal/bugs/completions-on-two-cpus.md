# A client's ACK and first data on two CPUs undid each other's steps

**Found by** a model tester of the server, with nginx behind a filter and a stateful firewall, 24 unpaced clients, a veth and 3 CPUs.

**How it showed.** With REDIRECT, a dead process and a changed ruleset, 6 to 52 clients were reset in a run of 12,000 to 44,000 (a031130: 0 or 1).
With a running process both versions had 2 to 25 resets or timeouts, and rarely none. RPS, one CPU or no firewall gave none.

**Cause.** A temporary build logged each stage with its CPU, socket and verdict. Both segments are valid completions. The claim in
`syn_verdicts` admitted only one to the rules, but `discard_socket` comes before that claim, and `pending_flows` orders packets only per CPU.

- Without the process, the reconstructed SYN goes to the listener, and its half-open socket is the evidence that the rules accepted it. The
  second CPU reset that socket, so the first counted the SYN as dropped, or lost its conntrack entry. This was the regression.
- On a reused port both CPUs saw the TIME_WAIT socket. The one that sent no RST saw it again, took it for a survivor, and expired the flow's
  conntrack entry. By then that was the entry of the other CPU's SYN, so the completion missed the REDIRECT and Linux reset it.

**Fix.** With netfilter or bridge rules, a valid completion locks its flow for its CPU (`flow_locks.hpp`) before it changes a socket or an entry.
A completion on another CPU repeats its admission as `kWaiting`. The lock ends with the owner's last stage, or 512 ms after its latest one;
the log showed a backlog that stalled for 26 ms. Guards for each pair of stages were not tried: the eight logged failures had five different orders.

**Limits.** The old races return if the owner stalls beyond that timeout, or if another handshake takes the flow's entry in `flow_locks` or
`pending_flows` meanwhile. Forwarded services and the RST for an abandoned open connection take no lock.

**Cost.** 128 KiB for each interface. With rules, a handshake has two more compare-and-swap operations and one more lookup in the replay set, and the
waiting CPU polls. Without rules, it has one more read of the table. Speed was not measured.

**Tests.** `test_kernel_two_cpus.py` holds the first segment's copy in its backlog until the second is admitted. No test forces the TIME_WAIT
order, which needs a pause between the steering program and TCP. The tester's load had no failure in 14 runs of 12,000 to 17,000
connections each, with restarts, pauses, reloads, `tcp_rfc1337` and RPS. The verifier checks 75,448 instructions instead of 74,970.
