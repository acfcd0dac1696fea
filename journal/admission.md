# Admission without the SYN

## Reusing an abandoned tuple

The server must tell a new client on an old tuple from a chance validation or a replay aimed at a live connection.
It probes the old peer and waits for silence.

Sending one probe for each arrival of the cookie needs no timer, but was rejected on paper. A client with an RTT of
300 ms retransmits at 0.6, 1.8 and 4.2 s, so three answerable probes take until 4.2 s. A client that waits for a
greeting never retransmits at all. Probes are therefore on a 300 ms timer. They also make such a client repeat its
completion, because it answers an out-of-window probe with a challenge ACK.

Only probes that were really sent count, so a server that was paused for 5 s does not take the pause for silence.
An old duplicate does not count as a sign of life, or a replay flood could pin an abandoned connection forever.

## The key of the replay set

The tuple and the client's sequence number alone would refuse a client that repeats both in a later slot, such as a
device with a fixed initial sequence number. Adding the whole acknowledgement number would let a replay through with
other profile bits, 29 times. The key adds the 27 tag bits only.

The set is 16-way set-associative with no header, instead of a hash table with a FIFO queue. Eviction order is then
exact only within a bucket, but the kernel backend can keep the set in a shared mapping, where a process that is
killed in the middle of an insertion leaves nothing to repair.

## A refusal must hold

In `full-servers.toml` at scale 0.05, servers accepted 224 connections that no client had: 2.7% of 8,378 refusals.
The bare ACK was reset, another connection closed, and the first data segment, which is a completion too, was
accepted. The application got a request from a client that had been refused.

Recording refusals in the replay set would turn away a genuine retransmission after a lost reset. A separate ring
holds them for 100 ms instead, which is less than any retransmission timeout.

## When an overload ends

Wrong guess: service returns 1 s after a surge of new connections ends. It does behind a filter, where a full server
resets. A server that sheds SYNs gets them again after 1, 3 and 7 s, and these alone exceed its capacity. With
6 servers at the full per-server load, the share answered within 3 s, by second after the surge:

| | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|---|
| behind a filter | 99.0% | 100% | 100% | 100% | 100% | 100% | 100% | 100% | 100% |
| no filter | 61% | 65% | 65% | 72% | 79% | 81% | 95% | 99.1% | 100% |

The scenario first exempted 1 s after both surges. It now counts the resent SYNs as part of the first overload.

## Replies to forged segments on live tuples

RFC 5961 answers each with a challenge ACK. A limit per connection is not enough: 4 M sessions at two per second
would reflect 8 M packets/s. The simulated server adds a limit of 1,000 per second. Duplicates and keepalives are
outside that limit, because real peers depend on their answers, and are limited to one per 20 ms and connection.

## The scenarios at full size

One run each with unpinned lab workers, on a 32-core AMD EPYC machine that other jobs were using (load average 69 to
179 at the starts). UDP tunnel on loopback, one packet per datagram, 109 to 122 datagrams per flood send.

| Scenario | Verdict | Answered within 3 s | Worst second | Broken, half-accepted | Also |
|---|---|---|---|---|---|
| `no-filter` | passed | 99.9995% | 99.99% | 0, 0 | 99.985% of the restarted server's players reset; servers used 7.9 cores |
| `full-servers` | failed | 99.889% | 98.29% | 0, 0 | at least 99.9% from 1 s after each overload, until a dip 5 s after the second |
| `forged-completions` | failed | 94.97% | 42.19% | 0, 0 | 23 of 1.019 × 10^9 forged ACKs accepted (limit 86); no replay accepted |

In both failed runs the filter shed SYNs, 7.7 M and 201 M, while it used 1.6 of its 2 and 3.9 of its 5 workers' cores at
the peak. The likely cause is that its workers waited for a CPU; `lab.pin_workers` has not been tried on these two.
`full-servers` passes with 6 servers at the full per-server connection load, and `forged-completions` at scale 0.01.

`no-filter` first had 4 M sessions and 400,000 requests/s. Three such runs were invalid, because the client or router
workers were saturated, so it now has a tenth of both. Those runs predate the lab's scheduling fixes.

## Full-size runs

One run each, 60 servers, one packet per datagram, while other jobs shared the 32-core guest.

| Scenario | Result |
|---|---|
| `full-servers`, unpinned; pinned on 26 cores | Failed at 99.889%; passed at 99.990%. |
| `forged-completions`, unpinned | Failed at 94.97%, with nothing broken or half-accepted. 23 of 1.02 x 10^9 forged ACKs were accepted; the bound allows 86. |
| The same, routers pinned, on 26 cores | Failed at 44.7%: 31 lab workers and the servers needed more cores than that. The filter's queue overflowed with ACKs, which it cannot shed, and 57 sessions timed out. |
| The same on 32 idle cores | Invalid: the lab's router dropped 3% of the 20 M packets/s. 98.98% were answered, and 94 sessions timed out. |
| 24 packets per datagram, default workers | Stopped after about a minute: the runner sizes a bundled flood as if it were all SYNs, and its one filter worker shed half of them. |
| 24 packets per datagram; 4 filter, 6 router, 3 flood and 6 client workers | Passed: 99.9996%, nothing broken. 13 of 1.02 x 10^9 forged ACKs were accepted, and all 13 connections timed out. |

An overload of forged ACKs is thus worse than one of SYNs: they look like session traffic, so the loss is blind.

## Size of the replay memory

At a server's share of a reconnect storm, 5,000 connections/s, a cookie's 200 s are a million entries. The set had 2^20, in
buckets of 16. The share of entries evicted within 200 s, computed from the Poisson distribution:

| Words; entries per bucket | 5,000/s | 10,000/s |
|---|---|---|
| 2^20; 16 | 0.5 | 1 |
| 2^22; 16 | 3e-06 | 0.005 |
| 2^22; 63 | 6e-20 | 2e-07 |

Shifting 63 entries on each insertion would be slow, so a bucket became a ring with its count in the first word. Halving the
fingerprints would halve the memory, but would turn away one genuine completion in 10^8.

## A zero timestamp echo

Both backends continued their timestamps from the echo. From zero, half of all clients would reject every segment (PAWS),
because the SYN-ACK's timestamp is a hash. Opening without timestamps breaks strict clients instead. The hash can be
recomputed, but its top 12 bits are XORed with the exact MSS and ECN, which only the echo carries. The profile confines
them to less than half of the 32-bit range, so admission tries each value and takes the latest.
