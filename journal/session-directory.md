# Sessions that survive any router

**Problem.** Behind a switch that hashes the ingress port, inserting a filter reset 684 of 800 sessions. With plain ECMP, a new hash seed lost
18,810 of 20,000, and a server that withdrew and joined again 9,700. The answer so far was a resilient next-hop group, which only a Linux router
with our scripts has. Balancers such as GLB and Beamer know a flow's previous server because they own the hash table. Behind an arbitrary
router nobody does, so the servers must tell each other.

## Three designs

These are prototypes' figures: 16 namespace servers, 20,000 sessions, one run each. Cells are lost sessions.

| | None | Rank the servers, try 3 | Ask the peers | Directory |
|---|---|---|---|---|
| New hash seed | 18,810 | 0 | 0 | 0 |
| Its longest stall | | 4 ms | 224 ms | 3 ms |
| The fleet doubles | 18,803 | **1,977** | 0 | 0 |
| New seed in 75,000 forged ACKs/s | 18,770 | 0 | **5,631 stall over 26 s** | 0 |
| Opened twice, of 1,000 moved before a request | 926 | 0 | 0 | 0 |
| Packets forwarded in steady state | 0 | **94%** | 0 | 0 |
| Forwards for each forged ACK | 0 | **2.9** | 0 | 0 |

Ranking makes every session depend on forwarding, and a detach lost 3,532 of 4,000. Asking lets a flood use up the budget of queries. The directory
costs memory and a steady feed, but a forged segment sends nothing and an unmoved session depends on nothing new. A home node for each flow was
not built: it forwards every forged ACK, and needs agreed membership.

The prototype's failures became rules. It expired live owners when a daemon was stopped (243 resets) or the judge itself was isolated (437), so
liveness is the answer of the peer's *kernel*, and silence counts only while a majority is heard. Linux's own handshakes in flight failed (93 of
about 100), which [one sequence number](one-sequence-number.md) repairs. [The tunnel](forwarding-tunnel.md) has its own entry.

A test with a timeout of 1 s once saw an isolated server expire a peer all the same. Its connections had ended a second apart, and the last one passed
for a majority. Expiry now takes at least 6 s.

## The table

An entry is one word, so BPF needs no lock: 33 bits of a keyed fingerprint, 10 of the owner, 18 of the claim's second, and three flags. Feeds carry
tuples, not fingerprints, so each node has its own hash key and a rotation rehashes nothing. Two live sessions share an entry with a probability of
about 10^-9 for each new one; the older then cannot move.

- **The newest claim wins.** Ages are sent, not wall-clock times. Linux keeps no time of opening, so a restarted process uses the time of
  the client's last segment, which orders an abandoned connection before its successor just as well. Ages saturate at 36 hours.
- **A server's own sessions are in its table too.** That settles a conflict the same way everywhere, keeps a held completion from being handed
  off, and gives the owner a place for the flag that `detach` reads. A count of recent packets was rejected: it misses idle sessions.
- **The reader keeps a closed entry** until its cookie has expired, and snapshots include such entries. Otherwise a server that has just
  joined would serve a replay.
- **A snapshot marks and sweeps.** One pass over the table serves all peers that reconnect together. The prototype made one for each.

## Where the lookup runs

| Option | Result |
|---|---|
| A program before the steering program | A second socket lookup, or a hash and a cache miss, for every packet of every session. |
| A tail call from the steering program | Linux empties a program array when its last descriptor closes, so forwarding would end with the process. |
| Everything in the steering program | Its stack is full: one inlined hook took the deepest chain to 528 of 512 bytes. |
| **Look up on the miss path, and mark the packet for a second program behind it** | An unmoved packet pays that program's test of two fields. Chosen. |

A marked packet also becomes `PACKET_OTHERHOST`, so if a foreign program hides it from the second one, Linux drops it instead of resetting its session.

Resets are gated where they are issued, not where segments arrive. An early gate would have hidden first transmissions from the search for
late keys and from flood detection, and a flood would have evicted its records of arrival.

## Completeness

A reader converts the publisher's clock by the smallest delay so far. The prototype's minimum could only fall, so a slower clock would have made a
feed look stale within hours. It may now rise by 1 ms a second, and 30 s of late checkpoints start a new connection, for a clock that paused with its
machine. The first version read its own clock once for a whole batch of sockets, which understates the offset for good; review found it, no test did.

A publisher sends no checkpoint until it has listed its sockets after the steering program was attached, or after its ring buffer overflowed.

A completion with data and no earlier ACK is dropped once instead of held, which costs that client one retransmission timeout. It waits only for
current feeds, and for at most 0.5 s before a retransmission is admitted, so that one dead daemon does not slow the fleet's handshakes.

## Cost

`bench/run directory`: one real server with 66,666 sockets and 500 connections/s, and 59 synthetic peers. Every new session is short, which is
the worst case: 10.8 M entries. The machine was fully loaded by other work, so the CPU figures are noisy.

| Step | Feed thread, % of a core | Maps and heap, MiB |
|---|---|---|
| Prototype: no TLS, fingerprints in the feed, 4 M entries | 2.7 | 64 for the table |
| First version | 6.0 (5.4 to 6.1) | 179 |
| Both buckets in one page; closed claims in a queue; `malloc_trim` | 5.3 (5.1 to 5.4) | 158 (158 to 161) |
| Hash a batch first, then prefetch it | 4.3 (4.2 to 4.5) | 158 |
| The same with 599 peers | 20.6 (20.5 to 20.7) | 169 |

The listings add about 1%, so the total of 5.4% is above the goal of 5%. A profile put 37% of the thread at two prefetch instructions, waiting for page walks. I guessed that one page for both
buckets would halve that, and the share stayed at 36%. The hash between the prefetches had kept the CPU from overlapping the walks; without it the
share fell to 20%.

Listing half as often, every 1 to 20 s, took the listings from 1.1% to 0.5%, and a closed session is now noticed up to 40 s late. The total was then 4.2% (4.2 to 4.3).
The feed thread's 3.7% in that run is the machine's noise, not a gain: its code had not changed.

## What a model tester found

- **A reused port hung for 63 s after one change of routes** (20 of 20). The new server answered the SYN, forwarded the completion to the tuple's
  claimant, and kept its half-open socket. That drew a challenge ACK for the next SYN, and the client's RST was forwarded too. We had judged the socket harmless.
  A forwarded completion now resets it, and a forwarded RST is also delivered locally.
- **A second bare ACK within the feed's lag opens a second connection** (1 of 15,241 under 42 rehashes). [An arbiter](handshake-arbiter.md) later closed this and the next. We had thought that only holding every bare ACK
  for the feeds would close it, which adds 120 ms to each handshake. Holding only those that no local SYN preceded would spare a fleet without filters.
- **A stale feed lets a request be served twice** (20 of 15,517, with daemons killed and links cut). Waiting for a dead process would fail every
  handshake whose ACK was lost.
- **A drained server took the clients of reused ports,** because its own claim stood for a held completion. It now asks the set of held completions.
- **A request that awaited the feeds blocked its client's later segments.** Its drop left the rewritten handshake `kAcknowledged`, so only the request's own
  retransmission could open the connection. The drop now sets `kAwaitingFeeds`, in which any segment in the window completes the handshake; a return to `kSent`
  would have measured the retransmission timeout as the RTT. A server without the half-open socket still needs the first segment twice.
- **`detach` does not see a session that has been idle since its move.** No server can, so the manual says to wait.

A capture also explained a test that failed one run in four. A host with a published port passed a segment to its container's half-open socket, which
reset a session that a peer had opened 20 ms before. Only an established conntrack entry now exempts a segment from the wait.

## A reused port on a published port

10 of 17,631 such connections had taken over 3 s, undiagnosed. With 60 clients that each reuse one port, and a rehash every 0.5 s on average, it was 175 of 4,065, and 12 failed.
A capture showed the cause. A host had forwarded the completion to the tuple's claimant, but only its *own* half-open sockets got the RST described above, and this one was the container's.
It answered the next SYN with an ACK that conntrack called invalid and left untranslated, so the client's RST went to the container's private address.

The container now gets the RST too: 0 of 15,988 took over 20 ms. That RST closes the conntrack entry, which the session's next segment still fits, so such an entry no longer skips the directory.

## Crossed claims

A model tester reused a port across a rehash, before the first claim had arrived. Entries keep seconds and a tie went to the last writer, so each server named the other, and 10 of 12 later
connections on such tuples hung. The entry has no bits for finer times. But the server that loses a tie has both times in milliseconds, so it now repeats its claim if that is the newer.

In the same script, 0 of 41 later connections on such tuples then failed, and 0 of 32 sessions that moved after a restart. Without a restart, 2 of 11 still hung.

That repair had four gaps, which reading and a model showed:

- A peer's time is converted late, by up to the 20 ms between polls. With a smaller lead each server took the other's claim for the newer, and neither repeated.
- The error can carry a time across a second's boundary, so one table saw a tie and another none.
- A repeat in the same second was itself a tie, decided by the order of arrival.
- A server whose session had closed, or whose claim was still in the ring buffer, did not see the tie at all.

| Option | Verdict |
|---|---|
| Finer times in the entry | No bits, and the conversion's error stays. |
| Unix times, with the server's id for ties | One order everywhere, but clocks may differ by seconds, so the closed connection often wins. |
| Let a wrongly named server forward once more | Makes any order harmless. But an aggregate cannot be wrapped twice, and the steering program has no stack left. Not built. |
| **One claimant renews its claim in a later second** | Chosen. That wins in every table, whatever the errors and the order, and needs no new message. |

The certainly newer server renews after 1.2 s. If neither is certain, the one whose socket is still in a listing 2 s later does; if both have closed, one renews a closed claim.
The session stalls meanwhile, if it moves. Only an abandoned socket that opened within the conversion's error of its successor can still win. A real client needs two of its own round trips for that.

tests/directory/ties_test.cpp runs 1,152 crossings of three tables for each family. My first version failed the tester's script after a restart (11 of 32 later connections hung), because
it ignored closed sessions. The second failed 40 crossings, in which a restarted server renewed its abandoned socket before its rival had heard of it; the delay now counts from the discovery.
The script then had no failure among 75 crossed tuples, and none among 384 in the tester's five runs.

A model reviewer found what remains (T14): if the loser opens the tuple once more before the winner's renewal, the renewal outranks that third connection. The winner's table
already names the loser, so it reports no new tie. [Ranks](claim-order.md) later replaced this repair.

The same tester found that a socket in TIME_WAIT hid a closed listener, so 22 of 22 clients on such tuples were reset instead of handed off. A second lookup, without the client's port, finds out.

## A server that validates no cookie

Without a keyring or with a wrong clock, a server resets a filter's clients, and cannot hand them off either. It should leave the path, but never the whole fleet at once.

- **The clock** is judged by a majority of the list, all on one side. The median clock is therefore never outvoted. In a fleet of two nobody can tell which is wrong.
- **Without a keyring** a server reads no feed, so it cannot see whether anyone else serves. A TLS alert would prove that a peer has keys, but a draining peer has them too, and
  draining the last such server would have left no route. So a peer that accepts handoffs answers an empty connection with one byte. Its own sessions are unknown to the peers, so it keeps
  its route while it has any.

## Tried and removed

A mask of the services for which each peer has a listener, to choose a handoff's target. A server that lacks a listener is unready anyway, so one bit does.

## Not explained

In one early run on a loaded machine, 2 of 8,000 sessions hung in a rolling drain, and 17 handshakes in flight in the next scenario. The firewall there
drops what Linux would reset, so both fit handshakes that kept Linux's number during a pause of the rewriting. No capture was running, and the runs with one did not repeat it.

## The rules for a segment in 0.4.0

| Segment | Result |
|---|---|
| It fits a local connection | Delivered, without a lookup. |
| A peer has claimed its tuple | Forwarded to that peer, even with a valid cookie. So is an ICMP "packet too big" that quotes the tuple. |
| A bare ACK with a valid cookie | Opens a connection, which this server claims, unless the cookie's arbiter names another server. On a silent server's tuple it is not forwarded, so a client may reuse that port. |
| Data with a valid cookie, and no ACK before it here | Dropped until the feeds show that no peer got the ACK. The connection opens about 250 ms later, and the client retransmits the data. |
| A repeated keepalive of a client whose ACK was lost | Counts as that ACK while every feed is current, except on a published port. |
| A valid completion at a server that is full, has no listener or admits no cookie | Handed to a ready peer, and forwarded from then on. A server without a listener on a single-port service also answers SYNs for its peers. |
| Anything else | Dropped until every unexpired peer's feed is complete past its arrival. Its retransmission is then reset. |

A claim reaches the peers within about 120 ms, so a session that moves sooner loses one segment. It stays for 210 s after its opening (three
[slots](../docs/cookie-format.md)), even if the session has closed, so a replayed request goes to the server that remembers it. Of two claims on a
reused tuple, the newer wins. Sessions behind a published port or REDIRECT are claimed by the host, under the tuple that the client uses.

Feeds reconnect when their key is retired, and forwarding goes on, also where the process is down. The feed's first message discovers the path's MTU.

The steering program looks a segment up, and marks it for the tc program `syntick_forward`, which follows it and also runs on the interfaces that lead to peers.
Openings reach the process through a ring buffer; a listing of sockets and conntrack entries, every 1 to 20 s, finds the closed ones.
