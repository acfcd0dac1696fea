# A reused tuple is proved by a nonce

## Problem

A valid completion may meet an open connection on its tuple. Either the peer has abandoned that connection, or the completion is stale or
forged. 0.3.0 sent keepalives to the old peer, and replaced the connection after 1 s of silence and one more segment of the new client.

Silence is also what an outage looks like, and what a keepalive on a wrong route gets. Each such bug got its own patch: four silence timers, a
comparison of timestamps, a list of every route and multipath leg, and a second method without the process. Eight known issues remained (K5, S6,
S9, S11, S28, S29, N16, N17), four of which ended a live session. [An earlier entry](bugs/secret-holder-ends-silent-session.md) said that a
keepalive cannot carry a nonce. It had considered only timestamps.

## Options

| Option | Result |
|---|---|
| Longer silence | Any outage can be longer, and every honest client waits. |
| Never replace; reset the new client | Safe, but breaks P1 for each reused port behind a filter. |
| A nonce in the timestamp | A TCP does not echo the timestamp of a segment that it discards, and Windows sends none. Not built. |
| A nonce in the sequence number of a duplicate byte, echoed by D-SACK | **Chosen.** A prototype's figures: 200 of 200 Linux clients behind a strict NAT echoed it, and 0 of 100 for a stale completion. |
| That alone, and a reset for clients without D-SACK | Breaks P1 for them, and behind a middlebox that shifts sequence numbers but not SACK blocks. |
| A stateless nonce, from a keyed hash | 14 bits fall to 16,384 guesses. One guess for each nonce needs state. |
| The time of each challenge as the nonce | Needs an RTT estimate, a bound on jitter and a fine timer. Not built. |
| One challenge for each answer, up to a secret number | One round trip for each packet, and one loss ends the round. Not built. |
| **A burst with a secret number of challenges** | **Chosen** as the second proof. Every TCP acknowledges a duplicate byte. |

## The chance of a blind sender

The sender may have the fleet's secret and send anything, but sees no challenge. A stale segment is a special case.

- **Echoes.** A nonce has 14 bits, which keeps the byte within the window that a NAT allows. It allows one guess, and two must be right in a row: 2^-28.
- **Counts.** A round has 1 + n challenges, with n uniform in 1 to 16. It ends 50 ms after its last answer, never when the count is reached. It scores
  9 quarter bits, less 3 for each missing answer or 4 for each extra one; a result below -6 counts as -16. For any number of answers, the mean of 2^(score / 4) is
  at most 0.99, so it is a supermartingale. The proof needs 117. Solving that Markov chain gives a mean of 3.2 × 10^9 rounds (2^31.6).

A tuple has at most 20 rounds per second, whatever cookies the sender uses. That is 155 days of guessing for the echoes, and 5 years for the counts.
A blind RST needs 2^32 packets at any rate. State is therefore kept by tuple: by cookie, a holder of the secret could run 16,384 challenges at once.

## Time to the replacement

The model of `tests/admission/challenge_test.cpp`, 1,000 clients for each cell: median (p99) in seconds. Loss is that of a challenge or its answer.

| RTT, fault | D-SACK | Counts: credit for 2 losses | For 3 losses | For losses and duplicates (chosen) |
|---|---|---|---|---|
| 30 ms | 0.06 | 1.1 | 1.2 | 1.4 |
| 100 ms | 0.2 | 2.2 | 2.4 | 2.8 |
| 300 ms | 0.6 | 4.4 | 4.8 | 5.6 |
| 950 ms | 1.9 | 20 (22) | 21 (26) | 23 (33) |
| 30 ms, 10% loss | 0.06 (0.46) | 2.0 (7.0) | 1.7 (4.1) | 2.1 (4.4) |
| 30 ms, 20% loss | 0.06 (0.66) | 525 not in 59 s | 2.9 (7.1) | 4.0 (10) |
| 30 ms, 30% loss | 0.33 (1.0) | none in 59 s | 15, and 46 not in 59 s | 426 not in 59 s |
| 30 ms, 15% duplicates | | | | 4.4 (12) |

Two wrong guesses. Credit for two lost answers failed half of the clients at 20% loss. Then I took an extra answer for a sign of forgery, but seed 2 of the
simulation, whose network duplicates up to 5% of the packets, reset an honest client after 60 s. Each tolerance is paid for with more rounds.
A proof by counts takes about 125 challenges, and one by echoes 2. 0.3.0 needed over 1 s at any RTT, so clients without D-SACK are slower now on long paths.
Real Linux clients pass both proofs, with `tcp_sack` on and off. No other TCP was tested.

## Details that mattered

- **The challenge has a byte** because Linux answers only one empty out-of-window segment in 500 ms. For a stale completion, that byte could enter the live
  stream. So if the cookie lies in the old connection's send window, the byte goes before that window, and no RST is sent.
- **A proof is bound to the old connection's RCV.NXT.** Otherwise a delayed echo could end a third connection.
- **An answer follows the client's data,** so it has no valid cookie. The state keeps the completion, and the program turns the last answer into it. That
  needs no process.
- **Late answers** would shift into the next round for good. A mismatch doubles the 50 ms, up to 1.6 s.
- **A client that ignores challenges** cannot be told from a forger, so it is reset. The RST is not recorded, and challenges go on, because an outage loses it too.
  Three unanswered challenges were the first plan; a failover with direct return would then reset honest clients.
- **Paths.** A lost challenge is harmless, so the list of routes is gone. Deleting it outright would hang clients on a host that routes replies by a mark and has a
  dead default route. Unanswered rounds therefore alternate between the route and the neighbour that delivered the packet. Sending on both would double the counts.
  A host on which neither works, which needs direct return and such rules, served these clients in 0.3.0 and does not now.
- **A container's host** runs the same challenge against its conntrack entry. Six handshake marks and a map of receive times are gone.
- The first version needed 528 of the verifier's 512 bytes of stack. The segment is now serialized before `send_reply` is called, not inside it.

## Without SACK and with a full table, in a guest

The test of a reused tuple beside 65,536 held completions failed its 8 s limit in 2 of 3 runs in an emulated Linux 6.12 guest, both times on a busy machine. It passes on the host. The cause is not diagnosed.
The guest now runs the row with SACK, as it did for 0.3.0, which needs neither the table nor the process. A review called that an eased test, so the case was known issue G9.

The held segments had one queue, by due time. A process that manages fewer than 20,000 submissions per second falls behind, and each of a proof's 13 rounds then waited for a pass over all
65,536 entries. Challenged completions now have their own queue, and the two take turns, so that neither starves the other. The guest runs the row without SACK again.
Two guests ran it side by side on three cores, once each: the three clients waited 6.3, 1.6 and 2.1 s before, and 1.4 s each afterwards.

## A third path

With direct return, replies that are routed by a mark and a dead default route, neither path reached the client (S31). Every third unanswered round now leaves by the interface of the old
socket's cached route, with that socket's mark, and `bpf_redirect_neigh` looks up the gateway. `bpf_fib_lookup` would need no cached route, but fails unless the host forwards.
The cached route may be stale, so it replaces neither path. It lacks a mark that netfilter sets, so the egress program also records the interface and the mark of each marked reply, in a direct-mapped table
of 65,536 entries. An unmarked, unbound socket uses that entry. The conntrack entry's mark would have been cheaper, but it need not be the packet's, and it names no interface.

## The challenges in 0.4.0

A *challenge* is one byte from before the start of the new connection's stream. A TCP that has this connection discards and acknowledges it.

| Client | Proof | Delay | Chance of a sender that sees no challenge |
|---|---|---|---|
| Sends D-SACK blocks, as Linux does | Echoes two secret sequence numbers in a row | Two round trips, also without the process | 2^-28 for each guess |
| Any other | Acknowledges a secret number of challenges, from 2 to 17, in each of 13 or more rounds | 1.4 s at an RTT of 30 ms, 2.8 s at 100 ms, and longer with loss or duplicates | 2^-31 for each round |

A tuple allows 20 guesses or rounds per second. A request that came with the completion is served at its next retransmission. For a
published port, the host's server and the container's each challenge the client.

A client that answers no challenge is reset at the sixth transmission of its data, after 5 s at least. Any other that has not passed is reset after 60 s. That RST
may be lost in an outage, so the challenges continue for 200 s. The old connection's peer gets no byte and no RST within its window.

Challenges and RSTs take the route of an unmarked packet. If a routing rule, a multipath route or a bound listener could select another, they
also go back to the neighbour that delivered the client's packet. Challenges also try the old socket's interface and mark. One of these paths must reach the client.
