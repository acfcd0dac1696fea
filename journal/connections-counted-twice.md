# Connections that the rules counted twice

## Problem

Beside NAT, `test_rules_judge_and_count_each_connection_once` counted 7 SYNs for 6 connections, once in a run of CI. A loop that replaced the ruleset and then opened six
connections did so in 3 of about 2,100 rounds on a loaded machine. So a reload of the firewall could charge a client twice against a rate limit.

## First cause: a hook does not show that its chain has rules

A log of the state machine's steps showed it. The reload deletes the server's table, and the process adds it again. Linux registers a new chain's hook
when it reads the command, but activates the rules only at the commit. The steering program took the hook for the table. An opening ACK in between was tracked,
Linux reset it, and that RST closed the conntrack entry. The client never got the RST, but the second attempt needed a new entry, and so a second SYN.
`nft flush table` leaves a chain in the same state until the process refills it.

Wrong guesses: a retransmitted SYN, the claim's timeout of 48 ms, and a stale `has_state_rules`.

### Options

| Option | Result |
|---|---|
| Add the table as dormant, and activate it in a second transaction | Not built. It misses a flush, a crash in between leaves a dormant table, and Linux refuses it for the owned tables of `check --host`. |
| A flag that the process sets during its transaction | Not built. It misses a flush, and changes a map that upgrades inherit. |
| The program reads the size of the chain's current rules | Chosen. It covers all three tables, whoever changes them. |

nf_tables may be a module, so the program relies on the layout: a chain begins with its two generations of rules, and those with their size. The first version read
64 bits, but Linux 7.3 has a size of 32 and a mask after it. `test_connection_counts_once_while_the_servers_chain_has_no_rule` therefore runs on both kernels.
Before the change, it counted 4 SYNs for 2 connections.

## Second cause: an evicted verdict

With that fixed, 3 of about 9,500 rounds still failed. In the two that were logged, six completions waited 0.6 s for the table, and one or two lost their verdicts meanwhile.
The verdicts' table was direct-mapped, and two of six handshakes share one of 65,536 entries once in 4,400 rounds. Every self-test and refused client adds to that.

| Option | Result |
|---|---|
| Take a conntrack entry that has the cookie's numbers for the verdict | Not built. It has no age, so a ban could be missed for longer than 30 s, and an untracked SYN has none. |
| A larger table | Not built. The gain is linear, and upgrades inherit the map. |
| Two entries for each index, of which the older one is replaced | Chosen. Three of six handshakes share a set once in 54 million rounds. The map is unchanged, and both entries are in one cache line. |

With both changes, none of 5,768 rounds failed; the earlier rate predicts about two.

The limit remains at high rates: at 10,000 handshakes a second, a verdict lasts for about 6 s.
