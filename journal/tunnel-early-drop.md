# A tunnel filter beyond the rate that it can read

## Problem

Reading and shedding a SYN costs a quarter to a half of answering it. Beyond two to four times its capacity a worker therefore spends all its time on shedding, the socket overflows, and
it issues no cookie, because the completion could be lost. At ten times it answered nothing for as long as the flood ran, and most of the sessions' packets were lost too.

## Options

`overload.toml` at a scale of 0.004 and ten times the calibrated capacity, one run each, on four busy vCPUs. The replies include the flood's first second.

| Option | Replies, of the capacity | Sessions' p99 | Verdict |
|---|---|---|---|
| No cookie during an overflow, as before | 0.10 | 2.3 s | |
| Keep the proven sources' replies during an overflow | 0.30 | 4.1 s | Their completions are lost like their SYNs, which P4 forbids. |
| Stop shedding while the socket overflows, as the XDP program does | 1.48 | 6.2 s | The same, and the sessions lose most. Larger batches raised the capacity. |
| **A socket filter that drops messages which hold only SYNs** | 0.40 | 1.0 s | The queue has room again. This run's buffer took 1.5 s to fill and as long to drain. |
| A second socket for other segments, by a reuseport program | | | Not built. It would inspect every message, also without a flood. |

A classic BPF program needs no privilege. It accepts or drops a whole segmented send, which is why [an earlier attempt](bugs/tunnel-overload-locks-players-out.md) rejected it, but it can walk
128 packets when it is unrolled. It runs in the kernel's receive path, so on the loopback the sender's CPU pays for it.

The program cannot read the queue, so the worker sets its share four times a second, from its own time for each answer and the kernel's count of messages. Each change compiles the program, in 2 ms.

## Results

One worker at nice 12 beside a busy loop, which leaves it 400,000 to 700,000 SYN/s on a busy machine. Loopback, one packet per datagram and about 110 datagrams per send, a Xeon guest. Three alternated runs, from 3 s after the onset:

| 7 M SYN/s offered | Replies/s | Segments returned |
|---|---|---|
| Before | 2,000 to 4,000 | 21% |
| Now | 345,000 (202,000 to 449,000) | 100% |

In two later runs it answered 393,000 and 406,000, and at 700,000 offered, which is just beyond its capacity, 434,000 and 538,000. The former version answered as many there.

## Wrong guesses

- That a send's packets lie back to back. They are padded to the datagram size, which the program cannot read, so the first version dropped nothing. It assumes the 96 bytes of our own senders; a router that sends
  single datagrams needs no assumption.
- That the protocol need not be read. A load beyond the message's end drops it, so the lab router's short health checks were lost, and the filter left the path.
- That the worker should get 1.15 times its capacity, and shed the rest in favour of proven sources. Its queue then stands, and it shed 60 to 80%.
- That only the time between receiving and sending is busy. A worker that waits for its CPU then seems to have capacity to spare.

## What remains

The drop is random, so a returning player gets through as seldom as a forged SYN. That is F16. The kernel would need the table of proven sources, and so eBPF and a privilege, and it would have to split segmented sends.
A message with more than 128 packets passes, as does one with a session's packet, so an ACK flood overflows the queue as before.
