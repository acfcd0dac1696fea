# A filter answered a SYN that a server had answered, or whose session was open

- **Found by** a model tester of the filter.
- **Symptom:** behind a Linux NAT, a late copy of a session's own SYN hung the session, 30 times of 30. A client that repeated its SYN
  across the end of standby connected, and was then reset or hung, also 30 of 30.
- **Cause:** the filter answered every SYN. The SYN-ACK set the NAT's entry of an open session back to the handshake, where Linux would have sent a
  challenge ACK. After standby it was a second sequence number.
- **Fix:** `KnownSyns`, a table of 2^19 fingerprints of the SYNs that standby passed and of the handshakes whose completion validated. A SYN that
  is about to be answered is looked up, and passed if it is there. A SYN that only gets a cookie still leaves no state. Each entry
  admits 15 repeats and the table 20,000 a second, so replays cannot flood a server. Beyond that rate a repeat is shed:
  answering it, as at first, let a looped capture bring the bug back. It is a BPF map of its own, so an
  upgrade keeps the other state.
- **Rejected:** `recent_completions` as the table. It is indexed by the cookie, so it lacks Linux's handshakes, and forgets with the slot. Dropping the
  repeat would hang a client whose first SYN was lost behind the filter.
- **Cost:** 4 MiB, and for each answered SYN two multiplications and one random cache line.
- **Left:** a session that opened through another filter or none, or whose completion an overloaded filter did not validate. If it has been idle since the filter
  entered the path, the late SYN is all that the filter knows of it, and looks like a new client's. Only a filter that answers no SYN avoids that.
- **Tests:** `test_end_of_standby` and `test_late_copy_of_a_sessions_syn_gets_no_syn_ack`, and `PassesTheRepeatsOfKnownSyns` for each transport.
  `test_late_copy_of_an_older_sessions_syn_gets_no_syn_ack` is an expected failure.
  Two unit tests had sent the same SYN for a new connection, and now change its sequence number.

`bench/run veth --seconds 1` and `bench/run tunnel`, three runs each, alternating with a031130 on an idle 32-vCPU EPYC guest. The figures are million SYN/s on one
core, as median (range), and include the filter's other fixes.

| Path | a031130 | With the table |
|---|---|---|
| XDP, one frame per SYN on a veth | 2.98 (2.51 to 3.01) | 1.91 (1.48 to 2.17) |
| Tunnel, one packet per datagram, 128 datagrams per send | 8.95 (8.84 to 9.14) | 8.91 (7.73 to 8.98) |
| Tunnel, 24 packets per datagram, 44 datagrams per send | 18.2 (17.8 to 18.4) | 15.5 (13.7 to 16.6) |

`few-tuples.toml` used 2.8 of its three tunnel workers' cores on a031130. With the table it needs all three, sheds 1 to 2% of its 15 M SYN/s, and
[fails at full size](tunnel-workers-reorder-flow.md) on that machine. The scenario is unchanged.
