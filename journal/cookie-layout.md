# Cookie layout

## Problem

A cookie has 32 bits, and 32 more only for clients that send timestamps. Windows and Xbox do not. It must be valid for
120 s on any node, with clocks 5 s apart and two base keys live, and a guess must pass with probability 2^-24 at most.
Live slots x live keys x option combinations may therefore not exceed 256.

## Options

"Argued" means calculated, not built.

| Option | Result | Evidence |
|---|---|---|
| Linux's layout | Valid for 60 s in the worst case, loses scale and SACK without timestamps, and adds the client's sequence number, so a lost first segment of 1 to 3 bytes vanishes | argued |
| Slot (2 bits), key (1) and profile (5) in clear, and a 24-bit tag | Validates with one hash. Counting 192 valid values suggested 2^-24.4, which was a wrong guess: a forger sets the clear bits and gets exactly 2^-24, and better by not repeating guesses | argued |
| Slots of 44 to 64 s | Four live slots use the whole budget during a rotation | argued |
| AES-CMAC instead of SipHash | A prototype took 1.9 ns batched, but BPF has no AES instructions. SipHash on 8 lanes takes 1.5 to 1.9 ns here, so nothing was lost | measured |
| **Profile XORed into the hash, 27 zero bits, trial of each live slot key** | Chosen. Up to 3 hashes to validate, 6 during a rotation | below |

## Counts

`make test-slow` runs 2^32 guesses for each row through the production validator, with keys from the production keyring
code.

| Guesses | Live slot keys | Accepted | Limit |
|---|---|---|---|
| Every acknowledgement number, IPv4 | 3 | 96 | 192 |
| The same during a rotation, IPv4 and IPv6 | 6 | 192 and 192 | 192 |
| Eight strategies built on genuine cookies for neighbouring addresses, ports and sequence numbers and for expired slots | 6 | 195 (192 expected by chance) | 256 |

## Revision 2: the missing window scales

Revision 1 left two profiles unused and declined scales 0, 1, 3, 4 and 11 to 14, any scale without SACK, and most with an MSS
below 1220. That was thought rare, but it is 15% of the SYNs in public captures, and every Linux client with a `tcp_rmem`
of 64 MiB or more. A 6 MB download over 60 ms took 8 times as long.

| Option | Result | Evidence |
|---|---|---|
| A sixth profile bit, for up to 42 profiles | Exact without timestamps too, but 252 of the 256 permitted values pass during a rotation, and each new profile has one MSS floor | argued |
| An unscaled profile, and the scale in TSval alone | After a zero or stripped echo the server would not scale its own window while the client does, which overstates it 128 times | argued |
| The two spare profiles for scale 0 with and without SACK | Safe, but nothing is left for clients without timestamps. SACK can be understated too, so one profile does for both | argued |
| **The closest lower scale in the profile, and the exact scale and SACK in TSval** | Chosen. Exact for every client with timestamps, and byte for byte revision 1's cookie wherever that kept the scale | below |

The five bits are written twice, at both ends of TSval's 20-bit tag. Written once, they would take an echo that a middlebox
had shifted by a multiple of 2^15, or by a few ticks, for a larger scale. TSval depends on nothing new that can differ
between two copies of a SYN.

Without timestamps, the choice is between a lower scale and none. Wrong guess: that receive autotuning cannot recover from
more than one bit, because the sender never fills what the receiver offers. A 3 MB download over 60 ms to Linux 7.3, one run each:

| Scale understated by | 0 | 1 | 2 | 3 | 4 | declined |
|---|---|---|---|---|---|---|
| Seconds | 0.63 | 0.68 | 1.96 | 2.51 | 3.15 | 3.05 |

The limit is therefore 2, and the last profile is scale 12, so that every scale from 2 to 14 with SACK stays on. Other stacks
were not measured. Scales 0 and 1, and a scale without SACK, are still declined without timestamps: profile 30 would cut those
clients' MSS to 536.

## Smaller decisions

- The hashed message is the SYN's bytes in wire order. They are contiguous in a packet without IP options, so lanes
  hash them with no byte swap. Putting the service address first would let IPv6 precompute 4 of its 16 rounds; not built.
- Fragments. Dropping all of them is simplest, but breaks an established session on a path that fragments. Only those
  that could reassemble into a SYN are dropped.

## The margin after a zero echo

Revision 1 knew the low 20 bits of TSval, so the server's first timestamp was at least 17 minutes short of wrapping past the
SYN-ACK's. The refinement hides 10 of those bits. Setting all 20 left no margin, which a review of the loosened test found. Taking
the other 10 from the hash guarantees 32 s. A first segment that is t ms later than that is discarded with a probability of about
t / 2^30. Adding the MSS instead of XORing it would restore the margin, but changes the released format.
