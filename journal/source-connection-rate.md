# Limiting each source's completed handshakes

## Problem

Bots that complete their handshakes defeat cookies. A completion proves its address, so a filter can count completions for each source and refuse
further SYNs. Three things made that harder than a table of token buckets: a cookie validates many times, a cookie can be guessed, and the table must be read for
each of a flood's SYNs.

## Which completions count

A connection's ACK, its first data, their retransmissions and any replay all carry one cookie, for up to three slots.

| Option | Verdict |
|---|---|
| The filter's table of recent completions, 2^18 entries | At 400,000 handshakes/s an entry lasts 0.7 s. A replayer of a NAT's completions would then be counted again and again. |
| An exact set for the cookies' lifetime | 80 M entries at that rate, and an eviction errs against the player. |
| **A Bloom filter for each live slot, 32 MiB** | It never forgets a valid cookie, and saturation errs in the bot's favour: by calculation 3% of completions go uncounted at 400,000/s. A word names its slot, so nothing is ever cleared. |

The identity leaves out the cookie's five profile bits, which a replayer can alter, as the server's replay set does.

**Wrong guess:** that a valid cookie cannot be forged. A guess passes with 3 / 2^27, so 100 M ACKs/s with one player's address complete 2.2 handshakes per second, and 4.5
during a rotation. That exceeds any useful limit.

| Option | Verdict |
|---|---|
| Count only completions with the timestamp's tag | Bots would send no timestamps. |
| Raise every source's rate during an ACK flood | Bots would gain 9 connections/s each. |
| **Refund one in 65,536 segments' source four times what that many guesses cost** | Chosen. A bot needs 11 M ACKs for one more connection. In the test, ten minutes of such a flood lock the player out at no time. |

## The table

An entry is a 28-bit fingerprint and the time at which the source's debt is paid, in one word, so a compare-and-swap updates it from any worker. With 19 bits of bucket index, a million
limited bots collide with a given player once in 10^8. A count-min sketch was rejected without a trial, because its errors all fall on players. The time has 36 bits, so its tick is 1 ms, and a
cost is rounded at random by a secret hash. A finer tick would wrap within the life of a process.

The debt is not capped at the burst, so a bot that completes collected cookies pays afterwards. It is capped at a day, since addresses change owners.

A SYN reads a 1 MiB summary, and only about 5% of forged ones then read a bucket. While no source is limited, a batch reads one word and skips both. [Blocked sources](blocked-sources.md#results)
has the rates.

## Standby

The limit acts there too. The servers' SYN-ACKs carry the cookie, so completions validate, and bots below `standby_rate` are exactly the case in which the filter would otherwise do nothing.
Refused SYNs are removed before standby and the reply cap count them: bots are proven sources, and would otherwise use up the players' share of a cap.

## Left

- Each filter counts alone, and a restart forgets the debts.
- An IPv6 /48 is 65,536 sources.
- XDP refuses the key. Its lookups could not be batched, and a prototype's single lookups in tables of this size took 220 to 330 ns.
