# One key lease of 60 s

## Problem

A server's program had the keys of 16 minutes, and a filter's those of 60 s. A dead server therefore outlived every rotation, and a second delivery path grew
to reach it: `update-lease`, a search of the host's containers, and a history file in `install-keyring` that guessed which deliveries were late. Six
bug entries repaired that path, and five known issues remained: a replaced key lasted 16 minutes (K1, K2, K7), and genuine cookies were
reset after a guessed expiry or at the end of a short lease (K8, K11).

The journal said that no length fixes both. That was true only because an ended lease fell back to stock Linux, which resets a cookie.

## Decision

The lease lasts 60 s, and afterwards the program drops and queues what Linux would reset. Dropping needs no key. "No keys" is now the same path as
"no valid cookie", so Linux's own cookies, translated flows and used tuples need no second rule: one test of the key count replaces the reset.

| Question | Option | Verdict |
|---|---|---|
| Length | 60 s whatever the validity | With `validity_s` = 2, a server that dies after `activate` accepts a purged key for a minute. That breaks P5. |
| | 60 s, but at most the old key's validity between `stage` and `retire` | Built second, because 7 outage tests with `validity_s` = 10 failed under the next option. A node that stopped before `stage` then outlasted the old key's window, which 0.3.0 did not. |
| | **60 s, but never longer than the validity** | The earliest expiry is `validity_s` after the stop, on a clock that is the whole skew ahead. The outage tests had a short validity only to cross a slot's end. They now have 60 s, and start the same outage just before one. |
| Previous key without an expiry | Guess the expiry, as before | Needless now, and it refused the cookies of a stalled rotation. A lease is exactly the keys of a running node. |
| A server's last SYN-ACK | At the lease's end | The handshakes in flight, rate times round trip, would hang until the restart, although Linux could have served them. |
| | `validity_s` before the end, as before | Never issues. |
| | **1 s before the end** | `test_end_of_the_key_lease_resets_no_handshake_in_flight` keeps its assertions. |
| Dropping ends | After 16 minutes | A second deadline, after which a filter's clients fail all the same. |
| | **At the restart or `detach`** | A lost session gets no reset meanwhile. |
| Silence in an emergency rotation | Any node without a reply for 60 s | A node that is cut off from the operator keeps renewing the old key, so success would be untrue. |
| | **Its host refuses the connection, or accepts it without a reply** | A powered-off host must still be withdrawn and excluded. |
| `key_lease_s` in a released file | Refuse it | The upgraded daemon would not start. |
| | **Warn and ignore it** | |

An earlier `install-keyring` still installs the keyring and exits with 0. It prints an error about `update-lease`.

## Costs

- A daemon that cannot restart serves a filter's clients for 60 s instead of 16 minutes. With a short validity it is less: a test that kills a server for
  6 s at `validity_s` = 4 in a stalled rotation sees its clients wait for the restart. The server cannot tell that state from a finished rotation, and P5 decides.
- The queue keeps its oldest entries. A client that waits for a greeting is lost if about 8,000 segments on its CPU came before it.
- A revoked key works on a stopped node for up to 60 s.

## What the first version missed

- A process that resumes after a long pause renewed the lease from memory before it had read its source, which revived a revoked key for a moment. It now waits for a read, successful or not.
- Its admission thread could also run before the renewal, and reset the queued completions for lack of keys.
- The history of former keys took the end of a lease for a revocation.
