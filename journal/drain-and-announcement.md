# Draining and announcing from the daemon

## Problem

A server's route and its drain were a 547-line example script, `service-route`, which every operator copied and edited. An upgrade never
fixed those copies, and the daemon depended on two nftables tables that only the script created. Three bugs came from where the script kept its knowledge:

- It looked for listeners with `ss`, so it withdrew a working server whose listener is behind REDIRECT (X10).
- The drain was an nftables table, so a ruleset that was saved during a drain started it again at the next boot (X12).
- A drain refused its share of the new clients for as long as one session remained. In a trial, a rolling reboot of six servers refused
  4,749 of 39,762 connections (X4).

With [session forwarding](session-directory.md), a withdrawal costs nothing, and any server can take any completion.

## Where a drain is stored

| Option | Result |
|---|---|
| An nftables table, as before | X12, and a firewall's reload ends it. Its `reject` rule cannot hand a client to a peer. |
| An nftables table with `flags owner` | Not built. Neither a reload nor a saved ruleset affects it, but it ends with the process, so a crash would admit clients to a server that is about to reboot. |
| A file in /run | Not built. The BPF program needs a copy, and network namespaces share /run, so it needs a name for each. |
| **A BPF map that each process inherits** | Outlasts a crash, ends with a reboot, and the programs read it directly. |

`drain` finds the map through the daemon's TAP device. My first plan was the service interface, as `detach` does, but a server without a keyring has
attached nothing there, and it too is announced after 30 s. The daemon counts the sessions and writes its report to the same map, so
the command has no configuration and no copy of that logic.

## How the BGP speaker learns of it

| Option | Result |
|---|---|
| **Routes in a kernel table** | The script's contract, so a running BIRD needs no change, and the daemon adopts the script's routes without a withdrawal. They outlast the daemon. |
| A command for each change (`birdc`, `vtysh`) | Not built. The sandboxed daemon would need a shell and the speaker's socket, and a restart of the speaker forgets `enable`. |
| BGP in the daemon | Not built. A dead daemon would withdraw a server whose BPF programs still serve. |
| An address on a dummy device | Not built. The same prefix is already connected on `lo`, so I expect FRR to select that one. |

FRR on a server was not tried.

## Rules

`decide_route` is a pure function with a table test. Against the script:

- Each address follows its own services, where the script announced all for any listener.
- With peers, a drain withdraws at once, and a lost listener after 2 s instead of 15 s and the last session.
- The script dropped a booting server's packets until it announced, because the example router kept a dead server for 34 s. Plain ECMP
  has no route to a server that has not announced, so the daemon has no such state.

A draining server with peers answers SYNs statelessly, because a peer takes the completion and Linux's half-open socket would remain. If no peer
accepts, it opens the connection itself: draining every server refuses nobody.

## What was tested

Three servers behind BIRD with plain ECMP were each drained and resumed under 40 clients/s, with no failed client and no connection
opened twice (`tests/linux/test_draining.py`). No larger size was run.

The first refusal of SYNs dropped them all: I had assumed that `verify_checksums` copies the packet, and it reads an earlier copy.

## A stall delayed the next update twentyfold

In one CI run a booted server had not announced itself 38 s after its timer. I first blamed the RTNL lock. But its CPUs had stalled for 8 s, and the pause between updates was 20 times
the wall time of the last count of sessions, so a stall within a count would give 160 s. That cause was found by reading, and no test forces it. The pause now follows the thread's
CPU time, and is at most 10 s, because Linux may charge softirq time to the thread.
