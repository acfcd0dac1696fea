# Firewall rules that match SYNs

This design was replaced by [enforcing the rules](firewall-enforcement.md).

## Problem

Netfilter never sees a cookie's SYN. A ban written as `-p tcp --syn -s CLIENT -j DROP` let 105 of 105 banned clients in, and
`! --syn -m state --state NEW -j DROP` hung every client while the node reported ready.

## Enforcing the rule

Enforcing is better than refusing. The idea was to show netfilter a made-up SYN before opening the connection. The difficulty is to
learn, in a tc program and without the process, whether that SYN survived. None of these was built; each fails on paper.

| Evidence that the SYN passed | Why not |
|---|---|
| A netfilter or sk_lookup BPF program after the rules | Both attach only by a link, which dies with the process or needs a pinned file. |
| An nftables rule of our own | `flush ruleset` removes it, and it changes the operator's firewall. |
| A confirmed conntrack entry | A stateless ban has no conntrack. |
| The listener's drop counter | Shared by all CPUs, so one client's pass admits another. |
| Linux's half-open socket | Exact, but Linux then sends a second SYN-ACK with another number, and dropping it needs an egress program on every interface. Rules that drop a new ACK would still fail. |

Inserting a conntrack entry from BPF would cure the second kind of rule, but bypass every ban on `ct state new`. Expiring a stale
entry, which the program does before each open, keeps those bans and needs no sysctl.

## Finding the rule

So the server reads the ruleset, and leaves a service to Linux if a rule can tell a SYN from a bare ACK.

| Source | Verdict |
|---|---|
| `nft -j list ruleset`, or libnftables | One condition has several spellings, iptables' matches are opaque, and iptables-legacy is missing. |
| Any mention of TCP flags | Refuses the scan rules and the SSH rate limits that many hosts have. |
| The kernel's bytecode, run on a partly known packet | Chosen. Each rule runs twice, for the SYN and for the ACK, with never, maybe or always as the result of each test. A rule counts if its effects differ. |

**Wrong guess:** that both packets have the conntrack state NEW. The usual SYNPROXY recipe makes SYNs untracked, so its rule was never
reached, and 6 of 6 clients hung: SYNPROXY answered, and their ACKs had no cookie of ours. If a rule can untrack the packet, the
walk is now repeated in that state.

Of 70 rulesets in the test, two were needless findings at first: a comparison that covers both ports at once, and `dnat ip` in an
`inet` table, which leaves IPv6 alone.

## What remains

A SYN rule that is added while a filter is inserted makes the server reset every new client, where the first design ignored the
rule. Failing closed is what stock Linux does, but for a ban of a few addresses it is far more than the rule asks. The analysis
could yield the sources that a rule can match, and refuse cookies for those alone. It would have to follow named sets as they
change, so it was left out.
