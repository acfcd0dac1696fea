# A cheaper lookup of repeated SYNs

## Problem

Every answered SYN is looked up in [`KnownSyns`](bugs/filter-answers-known-syn.md), a table of 4 MiB. With it the XDP program lost a third of its rate, and three tunnel workers fell
short of `few-tuples.toml` (F16). The table must stay: even a second SYN-ACK with the same sequence number hangs a session behind a NAT.

## Options

`KnownSynTags` holds one byte of each entry, in one word for each bucket. A full table matches 3% of other SYNs, and only those read the bucket.

In user space: `bench-core`'s variant `filter`, in memory, with an empty table. The variants ran at once on separate vCPUs of a busy Xeon guest, in two sessions. Median (range) of 21 rounds:

| Variant | ns for each SYN, first session | Second session |
|---|---|---|
| The table alone | 45.2 (33.2 to 55.7) | 45.6 (31.0 to 77.3) |
| Tags | 37.3 (26.5 to 44.1) | |
| **Tags, and the hash inlined for each address family** | | 33.3 (22.6 to 34.8) |
| No lookup | 18.4 (14.1 to 20.5) | 19.8 (14.1 to 25.5) |

**Wrong guess:** that the cache miss was the whole cost. User space already prefetched, and half of what remained with tags was the scalar hash, which was a call that passed the address
through the stack. The lookup still costs about two thirds of what the whole vector pipeline does. [Hashing on lanes](dpdk-speed.md) later removed half of that.

For XDP there are only a prototype's figures, in ns for each IPv4 SYN above a reflector, by `BPF_PROG_TEST_RUN` on a busy Xeon guest. The final code was not timed there.

| Variant | Warm | Under cache pressure |
|---|---|---|
| The table alone | 136 to 173 | 184 to 257 |
| Tags | 93 to 110 | 128 to 181 |
| Tags at an eighth of the size, as with a table for each of eight queues (not built) | 95 to 101 | 93 to 104 |
| No lookup | 85 to 97 | 85 to 95 |

## Upgrades

The prototype put the tags into the table's struct. That changes the map's layout, so an upgrade or a rollback would have forgotten every handshake. The tags are a map of their own instead,
which starts as zeros with each program. A zero word means "read the bucket", and that read computes it, so the process needs no code for it. An insertion recomputes the word from the
bucket, which also repairs one that a race has left stale.
