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
| Every acknowledgement number, IPv4 | 3 | 90 | 192 |
| The same during a rotation, IPv4 and IPv6 | 6 | 180 and 180 | 192 |
| Eight strategies built on genuine cookies for neighbouring addresses, ports and sequence numbers and for expired slots | 6 | 182 (180 expected by chance) | 256 |

## Smaller decisions

- The hashed message is the SYN's bytes in wire order. They are contiguous in a packet without IP options, so lanes
  hash them with no byte swap. Putting the service address first would let IPv6 precompute 4 of its 16 rounds; not built.
- Two profiles stay unused. They would buy two more combinations, such as scale 0 or 4, which today are declined: those
  clients connect without window scaling.
- Fragments. Dropping all of them is simplest, but breaks an established session on a path that fragments. Only those
  that could reassemble into a SYN are dropped.
