# `watch` inserts the filters at a flood, with the commands of a restoration

## Problem

Most floods end within ten minutes, before a person has acted. In a model operator's trial of 0.3.0 (a prototype's figures: 340,000 SYN/s against one CPU for six servers),
535 of 4,452 connections failed in the 45 s for which nobody inserted the filter, 1 of 818 after a manual `insert` that took 2.5 s, and 0 of 2,017 with a filter on standby.
The goal was an insertion within 1 s, which does not flap, undoes no `remove`, and moves no flow.

## Which commands

| Option | Result |
|---|---|
| `insert_command` and `remove_command`, with a record of who ran them | Not built. The operator's `remove` can come between the read of the state and the insertion. A record on disk is lost with a full disk, and a second machine lacks it. |
| A third block on the router, with two more commands | Not built. Every inventory would need seven commands, for a distinction that only reports use. |
| **`restore_command` and `eject_command`** | The router already gives the operator's block precedence, whatever the order of the commands. Nothing new is stored. |

The price: the router calls an idle filter `ejected`. `status` and the metrics rename it to `idle` while it passes its checks, so that the alert for an ejection stays true.
And an ejection used to start a backoff of 10 s, which would have delayed the next insertion. One that comes in a quiet time, without a probe's blame, no longer does.

## Detecting the start

A node names a flood after 1.25 to 1.5 s, because it waits for each SYN's completion ([flood-detection](flood-detection.md)). Making that faster would name reconnect storms as floods.
A needless insertion costs little, so `watch` has its own, less careful test: the SYNs of one 250 ms poll, minus 1.5 times the connections. Two polls above 2,000/s
are a flood, and so is one above 20,000/s. The nodes' reports cover the other kinds, and SYN floods that hide among many players.

That test first knew only SYNs, so an ACK flood took up to 2 s. `/status` now has the current count of each kind, and the same two rules apply to all five, with the nodes' allowance for each handshake.

An insertion is needless but harmful if the filter cannot reduce the flood. By a prototype's figures an XDP core forwards 2 M ACKs/s, where 60 servers drop 25 M/s with one core each. `watch` used to insert
for every kind except other ports; it now asks each filter what it would drop. Inserting anyway, because attackers switch to SYNs, would gain under a second once.
Removal asks less: any flood holds, and so do the filters' drops, since a filter that works hides the flood from the servers.

In the trial's heaviest run, 178 of 245 lines of `watch` said that the servers had stopped or resumed replying. A rule that needs their counts fails exactly then.
So the timeouts of most servers count as a flood too, and a filter's fitness is remembered for 10 s. Refused connections do not count: that is a stopped daemon.

## Measurements

From the generator's start until the filter had counted 20 SYNs. The namespace lab with BIRD, two servers without `peer`, one XDP filter on veth, 200 players/s, and the example's commands
with `nsenter` in place of ssh. Three vCPUs of a machine with a load average of 20 to 60, Linux 7.3, five floods at each rate.

| Flood | `restore_command` started, s | The filter received the flood, s |
|---|---|---|
| 5,000 SYN/s | 0.51 (0.37 to 0.62) | 0.55 (0.41 to 1.28) |
| 50,000 SYN/s | 0.22 (0.12 to 0.34) | 0.35 (0.16 to 0.51) |

In the one run over 1 s, the command took 0.66 s instead of the usual 0.03 s, probably waiting for the machine's RTNL lock. Two earlier series were slower:

- At a load average of 130, insertions took 0.6 to 3.5 s, and `route_status_command` once timed out. One thread ran both the reads and the changes, so an insertion could wait 5 s for a read. Each now has its own.
- With the same seed for every flood, the later ones at 5,000 SYN/s took 1.1 to 1.3 s. Their tuples still had half-open sockets, and `/status` counts such SYNs among a connection's packets,
  so only the nodes' slower detection saw them. The count by kind includes them.

## Safety in advance

`insert` takes about 1 s to [prove](flow-proof.md) that no flow moves, and more under a flood. So `watch` repeats the proof every 15 s while a filter is out, and trusts it for 60 s.
The first design reused the probes of the last 9 s, as `insert` does. Just after a removal those had crossed the filter, so the proof would have compared the filter's path with itself.
It now uses only later probes. A removal moves flows just as an insertion does, and no proof is possible in the path, so there 32 controls must have reached their probes' servers.

## Flapping, and two watches

Insertion needs a flood now, and removal none for the whole quiet time. Between the two nothing changes, so watches whose views differ by a poll cannot undo each other.
A filter's entry into the path restarts every watch's quiet time, and a watch that cannot see the filter or half of the servers holds.

| Against pulses just beyond the quiet time | Removals |
|---|---|
| A fixed time | One for each pulse |
| Doubling after each early return (on paper) | Up to four, and each watch must have seen the same removals |
| **Twice the last gap between floods, up to 16 times the setting** | One. It depends only on the floods, so two watches agree. |

## A filter's peers

A filter that screens drops the sessions of a server whose feed it does not read. It follows the servers' own lists, so only a server that no list names, or one without `peer`, is at risk.

| Check | Verdict |
|---|---|
| Compare `peer` with the inventory's admin addresses | Not built. The feeds may use another network. |
| Count the feeds | Kept only for a server whose own list omits it. A retired server that is still listed would hide a new one. |
| **Each server reports its own entry of `peer`, which the filter must follow** | Names the server and the fix. |

The result is the filter's compatibility, so `insert`, `status` and `watch` cannot disagree. A filter whose directory is incomplete passes everything, and may not have read the lists yet, so it gets only a warning.
A silent server is not checked: a new one is in the inventory before it runs, and must not eject a filter during a flood.
