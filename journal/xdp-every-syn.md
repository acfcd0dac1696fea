# Every SYN in the XDP program

## Problem

The program answered five option layouts and sent the rest to an AF_XDP worker, which is eleven times slower. A SYN without
options, which is what the commonest flood tool sends, took that path. The program also read only the linear part of a
frame, which mlx5 leaves empty at a jumbo MTU, so there it would have forwarded nothing.

## Design

A fast path for the common layouts and for no options, and a general one for the rest. The general path reaches the frame
through one class, which uses a pointer where the range is linear and a kernel helper where it is not. A frame whose headers
seem truncated is classified again from a copy, so ordinary frames pay nothing for fragments. Dropping `xdp.frags` instead
would have refused every jumbo MTU.

300,000 random packets go through the loaded program and `Responder`, half of them split at a random offset. The linear
half was also run on Linux 6.1 and 6.12. The kernel's test facility needs 14 linear bytes, so an empty linear part has not
run; it takes the same branches.

## What each change gained

Rate relative to the client mix, on a busy machine whose rates drift by a third. Each column is one run.

| Shape | `parse_tcp_options` in BPF | Branch-free walk; early loads of lines 3 and 4 | Payload through the fast path's checks |
|---|---|---|---|
| No options | 0.96 | 1.07 | 1.07 |
| Linux's options padded to 40 bytes | 0.70 | 0.68 | 0.76 |
| 40 bytes of short options in random order | 0.51 | 0.70 | 0.69 |
| 40 bytes of IP options | 0.77 | 0.71 | 0.91 |
| 120 bytes of data | 0.61 | 0.61 | 0.70 |
| Rare layouts | 0.70 | 0.71 | 0.75 |

- The worst shape was none of those expected. 4,096 random orders of short options cost 185 ns more than 20 NOPs, in
  mispredictions. The walk now computes every position's step with word arithmetic, checks sizes in a table and stores each
  option by its kind.
- The early loads gained nothing measurable. Hashing a SYN with data before its checksum, and classifying it once, took it
  from 1.89 to 2.08 M/s in 10 alternated rounds.
- Copying every rare SYN to a map, as a prototype did, had reached 0.54. Each helper call costs 12 ns or more here.
- A reply can be 4 bytes longer than its SYN, and a veth has no tailroom at some sizes. The frame then grows at its head.
- The service table, standby and the caps made the common path about 3% slower. It now skips the source's lookup unless the
  address resembles a service's. Reading only once per tick whether any limit is set gained nothing measurable, and let a
  new cap start a tick late, so it was removed.

Three runs on an idle guest with Linux 6.18, alternated with the release:

| | Release | Now |
|---|---|---|
| Worst shape | not measured; 0.09 earlier | 0.63 (0.62 to 0.63), with 40 bytes of TCP or IP options |
| No options; 120 bytes of data; rare layouts | | 0.99; 0.70; 0.68 |
| Client mix, million SYN/s | 3.15 (2.77 to 4.00) | 3.68 (2.91 to 3.77) |
| Client mix against the kernel's helper | 1.09 (1.03 to 1.11) | 1.05 (1.04 to 1.09) |
| Client mix against nftables synproxy | 14.7 (13.7 to 15.5) | 13.3 (13.2 to 14.1) |

The ranges overlap, but both ratios point to a loss of a few percent on the common path.

The reflector is now counted at its own interface, so that the return path does not limit it. That raised it to 5.95 M/s, and
the filter reaches 0.60 of it. 0.8 would leave 42 ns for the program, about what the hash alone takes
([xdp-offload.md](xdp-offload.md)).

## The verifier

Linux 7.3 accepted the first version in 12,000 steps and with 1,072 bytes of stack, which says nothing about older kernels.

| Kernel | Refusal | Fix |
|---|---|---|
| 6.12 | A chain of calls has 512 bytes of stack | The classification and all buffers are per-CPU maps |
| 6.12 | A byte swap loses a value's range | A mask that the compiler cannot remove |
| 6.12 | 306,000 steps for a loop over chunks, whose remaining size it tracked | One global function per chunk: 194,000 in all, from 508,000 |
| 6.1 | No range from comparing two registers, or for a copy made before the comparison | Comparisons with constants; a larger buffer |

The final program takes 250,000 of the million steps on 6.12 and 307,000 on 6.1, and 480 bytes of stack on 6.1.

## A paused or dead process

The program could go on answering from future slot keys, as a server does, and keep the flood from the servers. But it would
miss an emergency rotation, and then every client that it answered would be reset. Servers answer a flood themselves, so
returning SYNs is always safe. The keys therefore still expire 80 ms after the last heartbeat.
