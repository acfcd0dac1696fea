# Looking up 256 services

The released set compared each packet with every one of at most 16 endpoints, in scalar, vector and BPF code. A game fleet
has port ranges on many addresses, and metrics need the index of the service that matched.

| Option | Result |
|---|---|
| A longer linear scan | Not built: the cost grows with the count, and Linux 6.12 already needed 69,000 verifier steps for 16. |
| Binary search over sorted ranges | Not built: 8 dependent loads, and BPF has no conditional move. |
| A BPF hash or LPM map | Not built: a helper call for each lookup, and a second implementation for user space. |
| Three byte tables and one comparison (chosen) | A perfect hash of the address gives a row, the port's rank among the first ports gives a column, and the cell is the only service that can match. 142 KiB, no loop. |

Verifying the candidate at the end is what keeps the tables small: gaps between ranges need no column and no "none" value,
so every index is a byte. I expected that to spare the verifier all bounds checks, and it did on the newest kernel; 6.12 loses
the range of a byte-swapped port and needs one mask. The hash multiplies 32-bit words by 64-bit constants. With 32-bit
constants, addresses that differ only in the last byte of two words have just 256 hash values.

A service keeps its index across a reload, so workers and BPF programs count by index with no synchronization.
The end-to-end reload test found that removing an address's last service made the XDP program give its frames to the host, which
dropped them. The program's copy of the set therefore keeps such an address, with an empty range of ports.

In the XDP program, single SYNs through `BPF_PROG_TEST_RUN` took a median of 277 ns (238 to 303 in 5 alternated rounds) with 2
services, 284 (262 to 309) with 256, and 300 (230 to 378) with the SYNs spread over all of them: within that machine's noise.

## Vector code

One scalar lookup serves a whole vector while its packets go to one service; otherwise each lane gets its own. A source
needs a lookup only if it has the bits that all service addresses share. `bench/run core`, in memory, one core of a shared
AMD EPYC machine, third best of 21 rounds, in M SYN/s:

| Variant | Scalar SipHash (control) | 2 services | 256, 2 flooded | 256, all flooded |
|---|---|---|---|---|
| Linear scan | 70 | 104 | | |
| Lanes looked up inline | 78; 74 | 114; 105 | 116; 104 | 74; 68 |
| Lanes looked up in a function (chosen) | 81; 76 | 119; 113 | 116; 115 | 66; 65 |
| The same without branches | 69 | 100 | 90 | 61 |

The number of services costs nothing. A flood spread over all of them costs 6 ns for each packet, where receiving one
datagram or frame costs hundreds. Gathers were not tried: a lookup needs seven. My first comparison showed a 10% loss with two
services, against a build that also had an older cookie format.
