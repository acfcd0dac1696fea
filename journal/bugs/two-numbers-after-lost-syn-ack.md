# A lost SYN-ACK across an insertion ended the session (F1, F2)

- **Symptom:** a client behind a Linux NAT lost its first SYN-ACK, a filter was inserted, and the client connected and then hung or was reset. It takes a server and a filter
  that give its SYN different numbers: the handshake keeps Linux's (F1), or one node has missed an activation (F2).
- **Cause:** the client repeats its SYN after 1 s, and Linux its SYN-ACK. The two cross between the NAT and the client. The client adopts the server's number, and the NAT
  the filter's, because that one directly follows the SYN. Earlier entries had looked only for ways to make the numbers equal. But in this case the second number is harmless
  unless the first is repeated.
- **Fix:** the egress program drops the first SYN-ACK of the timer if the handshake has no cookie (F1). Then exactly one node
  answers each SYN, and the NAT and the client adopt the same answer. A request for a Fast Open cookie now gets the cookie's number, because Linux's option can stay behind the rewritten ones.
- **Cost:** such a client that loses its last ACK gets a greeting after 3 s instead of 1 s. One that speaks first notices nothing.
- **Tests:** `test_insertion_after_a_lost_syn_ack_leaves_one_number_in_flight`, `test_request_for_fast_open_gets_the_filters_number`.

Served, of 100 kernel clients behind a masquerading router, with `TCP_SAVE_SYN` on the listener, on Linux 7.3 over IPv4, one run each:

| Operation | Round trip to the NAT | SYN-ACKs lost behind the NAT | Before | After |
|---|---|---|---|---|
| Insertion | 20 ms | The first | 34 | 100 |
| Insertion | 200 ms | The first | 19 | 100 |
| Removal | 200 ms | The first | 100 | 100 |
| Insertion | 200 ms | All for 1.5 s, or for 3.5 s | 100 | 100 |
| Insertion | 200 ms | All for 2.5 s, so that the timer's second repeat is the first to arrive | 0 | 0 |
| Insertion | 1.3 s | None | 0 | 0 |

Two details of Linux matter. It discards a half-open socket whose SYN-ACK the device refuses, and tcx has no verdict for a stolen packet, so the drop is a redirect to interface 0.
And only the socket's timer, which is unlinked while it runs, tells its SYN-ACK from the answer to a repeated SYN.

## The skipped repeat was sometimes required

A review found that the first repeat is the only one with `tcp_synack_retries=1` or `TCP_SYNCNT=1`. A client that lost its last ACK and waited for a greeting then hung, without a flood or a filter.
And `TCP_DEFER_ACCEPT=1` ends with that repeat, so every silent client was accepted after 3 s instead of 1 s. Tests showed both, for both causes.

The program now reads the limit as the timer does, and skips nothing below 2. A crowded queue lowers the limit only to 2. It also skips nothing once the client's ACK has arrived,
because that client repeats no SYN. That covers a deferred accept and a full accept queue. With a limit of 1, F1 and F2 take one loss again: a hang that needs no insertion is the worse one.

The skip cannot be confined to a flood, or to a server that has recently seen a filter's cookie. An insertion is unannounced, and the first cookie reaches the server one round trip after
the client's repeated SYN, whereas the timer runs together with that SYN. The clients that the skip saves are exactly those before that evidence. So the 3 s stay.

## The skip during a rotation was taken back

At first the program also skipped the repeat whenever the keyring had two keys, which narrowed F2 in the same way. The audit then failed: without a flood, a client lost its last ACK
when a filter's link was cut in a rotation, and got its greeting after 3.16 s. Stock Linux takes 1.1 s, and the deadline is 3 s. That needs one loss in any rotation, with default settings.
F2 needs a node that has missed an activation, a change of the route, a NAT and a lost SYN-ACK, all within a second. So F2 is as wide as before, and only listeners that keep Linux's number pay the 3 s.
Test: `test_rotation_skips_no_repeat_for_a_lost_last_ack`.

## A slow delivery made nodes late

`activate` names the slot that ends at least 2 s later. A publish command that takes 30 s for a large fleet thus left some nodes a whole slot behind in 40% of the rotations (calculated).
`rotate` now times the delivery of `stage`, and delays `activate` until the next slot if one and a half times that would not fit. Naming a later slot instead would not work: a node bounds the
slot by its own clock, also in 0.3.0. Test: `Rotation.NodesAgreeOnTheKeyDuringASlowDeliveryOfTheActivation`, which covers the rule, but not the command's measurement.

## What stays open

The table's last two rows for F1, and F2. These were argued, not built:

| Option | Why not |
|---|---|
| Drop every repeat of the timer, always or once a filter's cookie has arrived | A client that has lost its last ACK and waits for a greeting would hang. That takes one loss, and the bug now takes several. |
| Turn the repeat into a keepalive, which a client in SYN-SENT ignores | A NAT that has adopted the filter's number calls it invalid, and answers with an RST that fits the new connection. |
| Put the cookie into the timer's repeats | A slow client then gets two numbers without any filter. |
| Repair the NAT from the server | Conntrack adopts a number only directly after the client's SYN. |
| Set Linux's number through a TIME_WAIT socket | It [works](../one-sequence-number.md#options), but each such SYN would wait for the process, and a FIN would have to pass the firewall first. |
| Give those listeners the cookie, and drop their feature | The design keeps a saved SYN and Accurate ECN. `syn_cookies = "always"` does it on request. |
| F2: a server issues with the key of the filter's last completion | It covers a removal after a completion in the same slot, but no insertion. A forged ACK that validates by chance could select a key that other servers lack. |
| F2: `rotate` takes an activation back if a node has not confirmed it in time | That message may be missed too, and usually by the same cause: a slow or broken delivery. |

No protocol closes F2 while a node may miss a delivery and go on issuing. A node that has missed a step behaves like one before that step, for any length of time. So if nodes that are
one step apart always agreed, the number could never change.
