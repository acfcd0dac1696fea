# Handshakes in flight across a clock step

## Problem

The runbook's advice for a wrong clock is `chronyc makestep`. A step of 300 s replaced all three live slots, so a flooded server reset
all 50 of 50 clients that held its own cookies. Linux's cookies use a monotonic clock, and lose none.

## Options

| Option | Verdict |
|---|---|
| Slew the lease's clock instead of stepping it | Argued. The server would refuse the filters' cookies for as long as the slew lasts, which is the outage that the operator is trying to end. |
| Keep the whole old key set beside the new one | Argued. 12 keys during a rotation accept 384 of 2^32 numbers, and the bound is 256. |
| Two extra keys, 8 in all | Argued. It meets the bound exactly, but enlarges every copy of the live keys, for an event that needs a step and a rotation at once. |
| Detect the step in the process, and keep the last issuing key | Misses a step while the process is down, and a restart just after one. |
| **Record the issuing slots in the lease itself** | Chosen. |

The rule needs no step detection: a slot that was the issuing one in the last half validity window (60 s, which is what Linux
guarantees) stays in the lease. Without a step those slots are live anyway, and a test checks that the lease is then unchanged. The
record holds a fingerprint and a slot number, and the key is derived again from the current keyring. So an expired or purged secret
cannot come back, and an emergency rotation retains nothing.

Outside a rotation three of the six entries are free. During one, a retained key replaces the oldest slot of a base key. That slot ended
at least 60 s ago, so its cookies date from when this server's clock was outside the allowed skew, where no promise applies.

The dead-session search had its own view of the keys, from the wall clock. It would have reset the second segment of a client whose first
the program accepts. It now reads the lease.

[A later fix](bugs/clock-step-ends-cookies-early.md) doubled the retention outside a rotation, and lets a key survive a brief step past its expiry. The simulated server
has no lease and retains nothing.
