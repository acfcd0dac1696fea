# A reset is not remembered

## Problem

0.3.0 recorded each completion that it reset for a `reject` rule, a closed port or a late key, so that a late copy could not open the connection. A
retransmission after a lost RST is the same segment. So the records reset clients that stock Linux serves: 4 of 4 in an application's restart of 0.45 s
(S30), and 10 of 10 behind a stateful firewall that never let the RST out. They also did not keep their promise on a second interface, behind DNAT, or after
258,048 other resets (S7).

## Options

| Option | Result |
|---|---|
| Keep the records, and extend them | [Tried](bugs/reset-request-served-after-late-key.md): 40 of 40 clients reset by 30 ms of reordering. |
| Answer the copy with a keepalive | [Tried](bugs/closed-port-request-served-later.md): a delayed ACK passes for the answer. |
| Answer it with a [challenge](tuple-challenges.md) | It would tell the two apart, but keeps the bounded set, 2 MiB and a lookup for each connection. Not built. |
| **Delete the records** | Chosen. |

TCP never promises that a request was not executed when its client sees a reset. The request is still served at most once by this server, and only
if the rules admit its SYN at that time. Linux's own cookies accept such a copy too.

A completion that has waited 60 s is still recorded when it is refused, because its hold must end.
