# The completion's stages as one pure function

## Problem

In 0.3.0, the path from an accepted cookie to its connection was spread over `claim_handshake`, `apply_syn_verdict`, `track_handshake`, `verify_tracking` and `test_syn_path`.
Each mixed lookups, decisions and packet writes, so only namespace tests could reach a decision, and a rare one, such as an evicted verdict, had no test. A review also counted
15 marks with hand-picked values in seven files, and one `int` that was a tc verdict, a Boolean, `kMayOpen` or `kMustRefuse`.

## Options

| Option | Result |
|---|---|
| A template over an interface that makes each lookup on demand, like `decide_admission()` | Not built. It saves lookups, but a test needs a mock, and the verifier checks the decisions together with the lookups. |
| One function for all stages, admission included | Not built. Admission is a pure function already, which the simulated server shares, and each firewall stage repeats it. |
| `BPF_PROG_TEST_RUN` on the steering program | Not built. The stages depend on sockets, conntrack and the backlog, which a test run lacks. |
| **A plain structure of observations in, and a step out** | Chosen. |

`decide_next_step(stage, observations)` returns an action, a verdict to claim, an opening method and a prerequisite to request. `firewall_steps.hpp` collects the observations
and has one `switch` on the action. It collects those of NAT only beside NAT, and the observer's state only before a SYN.

The function is a BPF subprogram that gets the structure by pointer, so the verifier checks it once with unknown values, and not for each combination that the caller can produce.
The deepest call chain needs 496 of the 512 stack bytes, as before.

tests/server/state_machine_test.cpp has a table for each group of stages. It also enumerates 1.5 million combinations of a stage and observations, in 60 ms, for three properties: nothing goes on without an
accepted SYN, no action runs without its prerequisite, and no stage leads back to an earlier one.

Writing the last property found a loop before it ran: at `kReversed`, an entry that another packet had replaced sent the completion back to `kTracked`.

## Flags and results

Each mark was a separate entry of a direct-mapped table, so each cost a hash and could be evicted alone, and none could be cleared. A handshake now has one 64-bit record, with a 40-bit fingerprint
and named flags, which a compare-and-swap updates. Clearing let a flag replace the table of 512 KiB that counted the RSTs to hide.

The claim to remove a socket stayed apart, because it must lapse. It was three marks for three periods, and is now one exchange of a fingerprint and a period.

tc functions return `enum class Verdict`. The compiler then found three functions whose `int` had another meaning. Functions that the verifier checks by themselves still return `int` for a Boolean.

## Left out

The RST for an old socket (`kTupleFreed`), the challenge and the confirmation keep their own few branches, and a forwarded port has its own order of checks. They share `Stage` and the record.
