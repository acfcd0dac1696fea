# The filter's AF_XDP transport

## Problem

On a real interface, the filter process must not be something that sessions depend on. It has to fail open within
100 ms, whether it is dead or only paused, and a restart must lose no session packet.

## Design

Only SYNs reach the process. The XDP program returns everything else for a service address by `XDP_TX`, and is attached
by netlink, because a BPF link would disappear with the process.

| Question | Chosen | Not chosen (none of these was built) |
|---|---|---|
| How does the program notice a pause? | Each worker writes a deadline, 70 ms ahead, into a memory-mapped array every 15 ms. | One heartbeat thread: it would vouch for a stalled worker. |
| How does it read the time? | `bpf_jiffies64`, which the verifier inlines, and the real clock once per tick. | The clock helper for each frame: a chain of calls, each with a return thunk. |
| Where are the counters? | Per queue, in the same array entry: one lookup, and no system call to read them. | Per-CPU maps. |
| What does a worker shed by? | The fill of its ring. It holds only SYNs, so its delay harms no session. | Queue delay, as in the tunnel. |
| SYNs that waited through a pause? | Answered late. A client that has connected meanwhile sends a challenge ACK. | Dropped: a short stall would then cost a 1 s retransmission. |

Time until the first SYN was returned unanswered, with one SYN a millisecond; median (range) of 10, on a busy machine:

| Signal | AF_XDP | Offload |
|---|---|---|
| SIGSTOP | 68 ms (60 to 73) | 65 ms (58 to 80), answering until then |
| SIGKILL | 5 ms (3 to 16) | 66 ms (57 to 70), answering until then |
| SIGTERM | 1 ms (0 to 3) | 0 ms (0 to 7) |

One core returns 2.7 M forged ACKs/s (2.3 to 2.8), where a bare reflector returns 2.8 M (2.6 to 3.3).

## Older verifiers

Linux 7.3 accepted the first version in 6,000 steps, which suggested that any kernel would. That guess was wrong. Debian's
6.1 and 6.12 kernels under QEMU, with a program that only loads the object, showed this (the limit is 1,000,000 steps):

| Version | 6.1 | 6.12 |
|---|---|---|
| Everything inlined | 348,000 with 16 services; offload rejected for an unbounded table index | Rejected with 16 services |
| Table index checked; general path and validation as global functions | Offload rejected: 576 bytes of stack | 603,000; offload rejected for its stack |
| Only validation as a global function; service loops without early exit | 113,000 with 16 services and offload | 69,000 |

With one handler per address family and unrolled service loops, the worst case is 259,000 on 6.1 and 147,000 on 6.12.

The early exits were the cause: each of four loops multiplied the paths by the number of services. No test in the suite
repeats this check, so repeat it after a large change to the packet code.

## Pitfalls

- Clang 19 writes member functions and static members into BTF as fields, and the kernel then rejects all of it. So does
  a program parameter without a name. Globals therefore have plain types.
- The kernel frees a queue some time after its socket is closed, so a restart retries `EBUSY` for 3 s.
- A veth peer's checksum offload cannot be read from the filter's namespace. The start-up check uses the filter's own end
  as a sign that the pair was prepared. Finishing the checksums in the program would hide real corruption.
- Zero-copy mode was written from the kernel's interface, and removed when it first ran: see real-drivers.md.
