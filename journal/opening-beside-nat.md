# Opening a connection beside NAT

## Problem

With any NAT chain, Linux detaches the request socket of an ACK in the original direction of a conntrack entry ([firewall-enforcement.md](firewall-enforcement.md#nat)).
0.3.0 gave that ACK a reversed entry in a zone of its own. When the zone's table was missing, before Linux 6.11, after an RST, or with source NAT, it reversed the
connection's whole entry instead. That broke `SO_ORIGINAL_DST` and bans on `ct original` (N10), counted a SYN flag twice (N15), and needed code for port clashes in
the steering program and in `detach`. `ct direction reply drop` hung every client (N12). The table kept conntrack on (N11), so the self-test listed 22 kinds of
expressions, read 17 module use counts, and ran two timers to decide whether it might exist.

## Options

The first two rows are a prototype's figures, of 20 IPv4 clients on Linux 7.3.

| The opening ACK is | Result |
|---|---|
| Tracked, in the original direction | Docker, Docker with ufw, firewalld and Shorewall: 0, all reset |
| Untracked | Those four: 20 each. A port that is open only for `ct state new`: 0 |
| Untracked, unless the self-test shows that the rules drop it | Built first. It misses an allow list that exempts the self-test, and it counts twice (below). |
| Tracked as before, and deferred while the table is missing | Not built. It fixes N10 and N15, but not N11 or N12, and Linux 6.9 and 6.10 could serve nobody beside NAT. |
| Tracked until just before NAT's hook, then untracked | Impossible: `notrack` ignores a packet that has an entry. |
| **Either, by a default, with a fallback for each handshake** | Chosen. |

An untracked ACK is not translated, so the steering program writes the translation into it. That makes both methods available for nearly every flow. A failed attempt
sets a flag in the handshake's record, the next attempt uses the other method, and its success becomes the service's preference. A failure alone changes nothing,
because one banned client would otherwise switch the method for all. The RST that a rule sends for the first attempt is dropped at the egress.

The program requests a table when it selects a method, and defers until the table's hook exists. The process grants requests and never predicts them. After a rule's deletion it
lets them lapse, and deletes what is not requested again.

## The default

The plan was untracked for all untranslated flows. A test of the self-test then failed: a counter on `ct state != established` had seen its ACK. The common ruleset

```
ct state established accept
tcp dport 443 limit rate 100/second accept
```

would count each connection twice, and serve half of the clients that stock Linux serves. Since the server puts its cookie into Linux's SYN-ACKs, that would apply without a flood too.
No packet can reveal it, because the ACK is accepted either way.

| Default | Result |
|---|---|
| Tracked if INPUT has any chain | Not built. An emptied chain would keep the table, and so conntrack, on for ever. |
| The same, with a pause after each deletion to see whether conntrack ends | Not built. A ban tool's deletions would keep the host in that pause. |
| **Tracked if a rule uses `ct state` or `ct mark`** | Chosen. Such a rule keeps conntrack on anyway, and without one, an untracked ACK meets the same rules as an established one. It is the only thing that the server still reads from rules, in 20 lines. |

At first iptables-legacy's `filter` table counted as such a rule, which kept conntrack on after its last rule (N11). I had believed that it cannot be read. But its `getsockopt` needs only
CAP_NET_ADMIN, and creates no table if the program has seen the table's hook. The process now searches the rules for the extensions' names at each check, in at most 1% of its time. So a
first such rule takes effect up to 0.5 s late, and until then a limit may count a connection twice.

## Wrong guesses

- That the tests' stateful ruleset accepts an untracked ACK. It does not, and so the first run of the whole matrix exercised only the fallback. It passed.
- That requests could be cleared once after a deletion. The self-test remembers a REDIRECT for 1.5 s, and requested the table again. They now lapse for 3.5 s.
- That the self-test needs no reconstructed segment once it has no reversed entry. A rule that drops broadcasts in `raw` then left the server ready while its clients hung. It now sends
  conntrack one ACK, and repeats the test with a real SYN if that is missed. This also made `notrack` on `lo` work (N18).
- That the segments on `lo` need a tc program there to select their zone. A redirect clears a packet's priority, but keeps its mark.

- That the ACK for the reversed entry can always take `lo`. A tester's `raw` rule dropped it there, which 0.3.0 had survived by reversing the whole entry. It now follows the path that the SYN-ACK needed.
- That the self-test requests every table. A client with a `ct mark`, or with an untracked SYN, was the first to need one, and waited for the process. An untracked SYN was then also submitted twice.
  The self-test now requests the `notrack` table on every host with NAT, and the handshake's record remembers that its SYN had no entry.

## Source NAT in INPUT

NAT detaches the request socket of any packet whose source address it changes, in either direction. 0.3.0 dropped that translation, so the application saw the wrong address. Both methods
now write it into the ACK beforehand. If the new IPv4 address is local, routing drops that ACK unless `accept_local` is set (N27). Without a flood, such a client keeps Linux's number.

Three ways around that were considered later, and none was built. NAT spares the socket of a transparent request, but `bpf_sk_assign_tcp_reqsk` never sets that flag. A redirect through `lo` skips
the check of the source, but detaches the socket. A fourth table could write the address after routing, but the ACK has no spare field to carry it, because the rules use its mark.

## The second SYN and the raw table

Running the ruleset matrix without a flood showed 12 counts for 6 connections in a `raw` chain. Conntrack has seen Linux's SYN-ACK, and adopts another number only after a SYN that it
ignores. The observer drops that SYN after conntrack, but `raw` comes earlier.

| Option | Result |
|---|---|
| A SYN from the server's side instead | Conntrack's state table calls it invalid. |
| Keep Linux's number on hosts with a `raw` chain | Not built. Docker adds one, so most hosts would lose the single sequence number. |
| Replace the entry by one that is picked up | Not built. It loses the mark, the labels and the window scale. |
| **Send it with other flags, and restore them in a rule just ahead of conntrack** | Chosen: 6 for 6. While that table is missing, the SYN is plain. |

`tcp flags set syn` loaded on Linux 7.3, but never took effect. It rewrites the data offset's byte too. The rule now writes only the byte of the flags, and the segment has the SYN's checksum from the start.

## Upgrade and rollback

`syntick_opening` keeps its name, priority and first rule, so 0.3.0's program works with the new table and the new program with the old one. The process rewrites it, or deletes it after 5 s.
The `notrack` rule has a table of its own, because 0.3.0 takes any rule in `syntick_opening` for its own. After a rollback that table is unused.

I first deleted the code for port clashes on reversed entries, and a review showed that the upgrade then hung such a session of 0.3.0. The 20 lines that assign its socket
are back. `detach` no longer waits for it.

Tests: tests/linux/kernel/test_kernel_opening_beside_nat.py, and the ruleset `after_established` in test_kernel_firewall.py.

## The choice of a method in 0.4.0

On a host with any NAT chain, Linux resets the ACK that opens a connection from a cookie if that ACK is in the original direction of a conntrack
entry. So that one packet gets special treatment. Every other packet has the entry of the SYN, with its direction, translation, mark, labels and timeout policy.

| Method | The rules see the ACK as | First choice if | Table |
|---|---|---|---|
| Untracked | `ct state untracked`, already translated | None of the conditions below holds | `syntick_notrack` |
| Tracked | `ct state established` and `ct direction reply`, with the SYN's translation and mark, in zone 63993 | The flow is translated or has a `ct mark`, or a rule uses `ct state` or `ct mark` (of iptables-legacy, only in the `filter` table) | `syntick_opening` |

If the rules refuse one method, the server tries the other, and keeps the one that works for that service until a rule is deleted. The self-test
normally finds it. If only some clients meet the rule, the first ones wait for about 1.5 s. If the rules refuse both methods, the server is not ready ([N12](../docs/known-issues.md)).

The ACK is always untracked before Linux 6.11, and for a translated or marked flow on Debian's builds of
Linux 7.3, which let no BPF program edit an entry. Accept it then, as with `ct state new,untracked`.
With source NAT in INPUT, the ACK has the new source address in PREROUTING already. A local IPv4 address needs `accept_local=1` on the interface ([N27](../docs/known-issues.md)).

A third table, `syntick_resync`, exists wherever conntrack follows a `raw` chain. Conntrack needs a second SYN to adopt the cookie's number. So that no limit
counts it, that segment passes `raw` on `lo` with PSH and ACK, and this table makes it a SYN.

The process adds a table to the family `ip` or `ip6` when the self-test or a connection needs it, and restores it after a firewall's reload. Completions that need
one of the first two wait meanwhile. It deletes a needless table 5 s after a rule's deletion or its own start, and `syntick server detach` deletes them all. Only `syntick_opening` keeps
conntrack on. `syntick check --host` adds missing tables for its own duration. Do not use zone 63993, or the packet marks and priorities
`0xf9f9f9f7` to `0xf9f9f9f9`.
