# Testing on real drivers, in emulated guests

## Problem

The filter had met only veth. On igb, virtio_net and a bond it lost traffic while it reported ready, and no test could
show that. The development kernel is also newer than the oldest supported one, whose verifier refuses more, and it has no
bonding or VLAN driver.

## The guest's root is the host's

| Option | Result |
|---|---|
| An initramfs with busybox, syntick and their libraries | Not built. It would need a list of files for each program, and could not run pytest. |
| The host's file system over 9p, read-only, under an overlay in memory | Chosen. The command starts 4.8 s after the kernel does, and any test runs unchanged. |

The initramfs holds only busybox and the modules for 9p and overlayfs, so no build invalidates it. QEMU and its
libraries are unpacked against an empty package database and run with their own loader, so they do not depend on what the
host has. An empty cache, through to one command on the newest kernel, took 28 s and 299 MB.

The 175 tests of the released server passed on 6.12 in 469 s, with four emulated CPUs and two workers. That is too long for CI,
which runs the tests marked `guest`, spread over several guests.

## The test drives the guest from outside

Two cards cabled to each other would have let pytest run inside the guest, with no agent. It was not built, because the
clients and the server would have been emulated too, and a loss could have been either driver's. Instead the clients, the router and
one node are namespaces of the host. One small agent runs in the guest and in the other node's namespace, so the same testbed
puts either the filter or the server on the driver.

The host's kernel has no bonding, so there is no LACP partner. The guest's bond is balance-xor over an igb and a virtio_net card,
and the router spreads flows over their taps with a multipath route.

## What counts as a loss

TCP hides a lost frame by retransmitting it, and emulation causes retransmissions without any loss. So the test asserts neither
delivery alone nor a retransmission count. The router captures every packet other than a SYN that it diverts, and the same bytes
must come back.

## The released filter fails it

10 of the first 22 cases failed on ca2dd01:

| Case | Failure |
|---|---|
| newest kernel, igb, AF_XDP | Handshakes succeed; the connection hangs during the frame sizes. |
| bond, AF_XDP, both kernels | `connect` times out. |
| bond, offload, both kernels | 18 and 12 of 40 SYNs reached the filter's counters. |
| newest kernel, virtio_net with an IOMMU, AF_XDP | The first connections time out. |
| multi-queue virtio_net, all four cases | The filter never becomes ready. |

A passing case takes 16 to 28 s on a quiet host. After the fixes, all 26 cases passed in 199 s, six at a time, at a load average of 75.

## A guest without a timer

One of about 150 boots, at a load average of 60, hung: from 2 s into the boot, CPU 0 got no timer interrupt, and RCU reported
a stall every 21 s. The cause was not found. The guest now sleeps once on each CPU before it starts the command, and a boot that stalls
before that point is repeated. Nothing is repeated once the command has started.

## Mistakes

- The newest kernel is split into four packages. Without `linux-base-RELEASE`, modprobe has no list of built-in modules.
- A guest has no udev, so `/dev/net/tun` is absent until the module is loaded by name.

## Tests that overloaded the guest

A guest serves about 100 connections/s on stock Linux. Two tests offered 200 and 500. They now keep those rates wherever a request on stock
Linux costs little enough CPU time, and otherwise use a fifth of what it allows. Wrong guess: that elapsed time would do as the measure. Behind
a relay it measures the relay's RTT.

A third needs half-open connections to outlast the start of a flood, but Linux discards them after 7 s while they fill half of the backlog, and
the guest needs 5 to 10 s. Encoding the flood beforehand was not enough. The backlog now grows 3 s after the first SYN-ACKs, which a real machine
never reaches.
