# An overloaded filter loses session packets

A limit beyond the capacity (F6): TCP retransmits. The benchmarks in [xdp-overload.md](../xdp-overload.md) and the `forged-completions` runs in [admission.md](../admission.md) found it.

**Cause.** Sessions share a receive queue with the flood, and a full queue drops packets before the filter can classify them.

| Transport | Test | How it limits the capacity | Session packets returned | Without the flood |
|---|---|---|---|---|
| XDP | `test_overload_of_syns_costs_sessions_a_retransmission` | The veth's ring is polled every 0.25 s. | 2 of 64 | 64 |
| Tunnel | `test_overload_of_forged_acks_costs_a_session_a_retransmission` | The process is paused during the flood. | 0 of 1 | 1 |

Both tests overflow the queue on any machine. They do not saturate a CPU, so they do not measure the shedding controllers.

**No fix was built.** The controllers in xdp-overload.md only lower the cost of a SYN, and reached 98.6% of the session packets. A forged ACK cannot be shed,
because it looks like a segment of a session that is older than the filter. A fix has to classify before the queue:

- On the tunnel, a reuseport BPF program could give proven sources their own socket. Loading it needs a privilege that the tunnel does without,
  and it would not protect a session whose source the filter has not learned.
- On an interface, the card would have to steer SYNs to their own rings and CPUs. A veth cannot, and no physical card was available.
