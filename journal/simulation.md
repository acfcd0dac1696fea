# Simulation, reference implementation and fuzzing

## Problem

Tests on real processes see one interleaving per run, take minutes for one rotation, and cannot aim at the last millisecond
of a window. The cookie's tests also shared their author, and so any misreading, with the code.

## Decisions

| Question | Chosen | Rejected, and why (by reasoning; only the chosen designs were built) |
|---|---|---|
| How P1, P3 and P5 are observed | Probes handed straight to a node, judged by its counters | Through the lossy network, a refusal looks like a lost packet. |
| How ages, offsets and delays are drawn | Half of the draws at a bound | A uniform draw hits an age of exactly 120 s once in 120,001. |
| What the forger sends | Altered or outdated genuine completions | 80,000 random numbers would not notice a tag that is 8 bits short. The exact bound is counted by `forgery_test`. |
| How the flood is modelled | Up to 23 forged SYNs around each packet | Separate batches would keep every client packet on the scalar path. |
| Where defects are injected | Operator, router, forger and node wrapper | Switches in production code would ship. |
| Random numbers | The lab's generator, integers only | Standard distributions differ between libraries. |

The search budget is fixed, because its default depends on the CPU. g++ and clang++ with sanitizers gave the same packet
digest for seed 3 with 20 servers.

## Results

The machine was shared and heavily loaded, so times are upper bounds.

- The reference's 427 vectors matched on scalar code, AVX2 and AVX-512 at the first attempt. The page lacked the hash's
  byte order, the flow label, the urgent pointer, and the rules for repeated and malformed options.
- 168 seeds with 200 servers and 142 with 3 or 10 servers found no violation. Of those, 100 and all 142 ran before the replay
  check below existed.
- A seed with 200 servers takes 7 to 11 s. Huge pages for the connection tables made it need 1,215 MiB, and zeroing pages
  was 26% of the profile. Without them it needs 416 MiB, and takes about as long.
- Stopping a defect's run at its detection cut those six tests from 9 to 13 s to about 3 s.
- 300 s for each fuzzer: 1.3 M packets, 4.4 M datagrams and 0.5 M TOML documents, without a finding in the product. The
  only report was the harness passing the null pointer of an empty vector.

## Does it find real defects?

No violation at the first run was suspicious, so production code was mutated, one line at a time (seeds 1 and 2, 20 servers).

| Mutation | Detected by |
|---|---|
| The expiry is not latched | P5 |
| The old key expires 1 ms early | P5 |
| The purge does not wait for the expiry | P5 |
| Live slots reach back 6 s less | P1 |
| A second segment that overtakes the completion is reset | P4 |
| An abandoned connection is never replaced | P4 |
| 16 bits of the tag are ignored | P2, P3 and P5 |
| The replay set is ignored | Nothing at first; now P2 |

The last was a wrong guess: delayed duplicates do open a second connection, but its client has gone and sees nothing. The
checker now presents every accepted completion again.

## Limits found by reasoning

Writing the checkers' exemptions showed two limits, now in docs/keyring.md. A clock that briefly jumps past the expiry ends
the old key on that node; that is the price of never reviving one. And T is computed from lower bounds, so that the key does
not outlive 125 s; a clock that later moves to the limit of the skew can therefore end it one status round trip early. No
seed hit the second.

## Routing and `watch`

The first version gave each tuple a fixed server, so it could not see the worst fault that the product had: a route that
followed readiness. The router is now a model of the routing scripts, with buckets and blocks, and two instances of the production
`Watch` poll it every 250 ms. With the old rule as a defect, seed 2 resets a session after 32 s. New faults changed every seed's
draws, and two defects were then missed by seed 1; a defect's test now tries up to eight seeds and reruns that seed without it.

100 seeds with 10 servers and 24 with 200 found:

| Finding | Outcome |
|---|---|
| While one filter had a wrong clock, `watch` blamed the lost connections on a second, fit filter and ejected both (3 seeds) | Fixed: samples taken with an unfit filter in the path are not used. |
| A wrong data path took 3.1 to 3.4 s to eject, at 50 connections/s and with a fifth of the servers unready (2 seeds) | Late handshakes keep the loss from being total, and noise in the SYN count restarts the confirmation. |
| A listener that returns opens its backlog of old handshakes, which hides a wrong data path for a few seconds | A limit of judging by counts. The deadline's checker exempts it. |
| A cookie of exactly 120 s was refused by a clock at the limit of the skew (1 seed) | The second limit above, which no seed had hit before. |

A wrong guess: connections that opened through a filter with altered SYN-ACKs looked like a hole in the cookie. They were that
backlog. A seed with 200 servers now takes 11 to 12 s instead of 8 to 9 s.
