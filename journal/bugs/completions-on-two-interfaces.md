# A client's ACK and first data on two interfaces hang it behind a stateful firewall

**Found by** a model tester of the flow lock (`completions-on-two-cpus.md`), with nginx behind a filter, 24 unpaced clients, and a router that
sent each packet to one of the server's two interfaces at random. Each interface had its own process, and the firewall dropped INVALID packets.

**How it showed.** 3 to 23 clients in a run of 4,000 to 13,000 got no reply within 10 s, over IPv4 and IPv6, with and without a NAT chain.
a031130 had 23 timeouts and one reset in 10,669. Linux's own cookies, and a router that hashes flows, had none.

**Cause.** `syn_verdicts` and `flow_locks` belong to one interface, while sockets and conntrack entries belong to the network namespace.

1. The first interface takes the ACK through all stages, and the ACK passes conntrack on its way to TCP.
2. The second interface looks up the data's socket before TCP creates it. It has no lock and no verdict for the flow, so `claim_handshake`
   expires the conntrack entry, and its reconstructed SYN creates a new one in SYN_SENT.
3. Its `kSynSent` copy finds the open connection, so `steer_segment` passes it and conntrack never gets a SYN-ACK. The client's segments are INVALID.

Five captured failures had five passes of the ACK on one interface, two of the data on the other, and then unanswered retransmissions.
In all 65 timeouts whose entry was read, 23 of them with a031130, that was in SYN_SENT.

**Test.** In `test_request_on_a_second_interface_keeps_conntrack_entry`, NFQUEUE holds the ACK between conntrack and TCP, and a tcx program holds the data's `kSynSent` copy until the connection exists.
The test ends when the firewall has counted the request and its retransmission as INVALID. In the control, the request arrives after the connection opens.

**Fix.** In the `kMatching` branch of `steer_segment`,
a client's `kSynSent` copy reads the conntrack entry. If that is in `TCP_CONNTRACK_SYN_SENT` and `AdmissionChecks::validate_cookie` accepts the
segment, it returns `send_missed_segments(packet, kTracked)`.

- The test passed, and the tester's load had no failure in four runs of 42,264 connections in all. Three runs without the change had 10, 6 and 23.
- `test_kernel_two_cpus.py` and `test_kernel_reversed_entries.py` kept their results.
- Cost: one conntrack lookup for each such copy. Not measured.
- It repairs only this order. The rules still count such a client twice, and the races that the flow lock prevents on one interface remain possible
  on two. Sharing `flow_locks` and `syn_verdicts` in the namespace, like the replay set, should remove those too; that was not tried.

**Still open, without a test.** A model tester of the fix spread packets behind other rules. REDIRECT had 27 resets and 2 timeouts in 31,100 connections, `reject with tcp reset`
16 resets in 33,200, and SYNPROXY 8 timeouts in 1,560. The build before the fix failed too. In two forced races with REDIRECT, the application accepted one client twice, also with a031130.
