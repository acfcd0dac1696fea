# Without the process, defer instead of deciding by a second method

## Problem

0.3.0 had three ways to learn the firewall's verdict on a reconstructed SYN, and a second way to remove a TIME_WAIT socket:

| Method | Used | Fault |
|---|---|---|
| A netfilter program and a private listener ([socket-matches.md](socket-matches.md)) | While the process ran | None known |
| A sentinel: an orphan socket with a filter ([firewall-enforcement.md](firewall-enforcement.md)) | Without it | `socket` matches saw the sentinel, and admitted banned clients (N1) |
| The application's listener, and an RST | Without it, after a change of nftables | Limits counted twice (N14). New rules that the process would have refused were bypassed (N5) |
| A SYN with an MD5 option, for `tcp_rfc1337` | Without it | Limits counted twice (N25) |

Each fix of a fallback had added a known issue. A review of all 106 traced eight of them to this one cause.

## Options

| Option | Result |
|---|---|
| Only the sentinel | Not built. It cannot be made exact for `socket` matches. |
| Only the application's listener | Not built. Under a flood Linux answers with a cookie of its own, which leaves no socket as evidence, and every connection needs an RST. |
| Only the observer, and defer whenever the process is down | Simple, but each restart stalls a filter's clients on every firewalled host. A prototype's figure: 0.3.0 is ready a median of 0.6 s (0.47 to 1.36) after its start, with Docker and ufw, in 14 restarts. |
| The observer, pinned in bpffs | Not built. A listener cannot be pinned, the unit would need a writable bpffs, and a pinned link outlives its purpose. |
| The observer, held by a child process | Not built. systemd kills the whole cgroup, and elsewhere it is a stray process. |
| A cgroup ingress program, which needs no link | Not built. It would have to be on the root cgroup, for all namespaces. |
| **The observer, in systemd's descriptor store** | Chosen. It is the same code with and without the process, and where there is no store, it degrades to the third option. |

The observer left the self-test's object, and has its own, with one dual-stack listener. A new process adopts nothing from the store: it attaches its own observer at
the next free priority, replaces the steering program, and then replaces the store's contents. Both observers share the table of verdicts meanwhile.

The steering program uses the observer while the process runs, and otherwise only while the nftables generation is the one that the process has checked. If it cannot,
it leaves SYNs to Linux, and queues completions. `RestartSec` fell from 2 s to 100 ms. A wrong configuration would then log ten times a second, so exit status 2 waits 1 s more.

## Wrong guesses

- That the heartbeat tells whether the process exists. It outlasts a crash by 1 s, and with a stored observer a new rule would be trusted for that second. A second
  listener, which is never stored, now shows it exactly. A pause still takes 1 s, but the process's other hooks stay attached then.
- That a socket map forgets a listener that is shut down. It keeps it until the last descriptor closes, so the program also checks its state. That test showed that a
  SYN which misses the observer is harmless: it leaves a half-open socket, which proves the acceptance, and which the completion removes.
- That the old priority could be kept. After a rollback the store still has the observer, and 0.3.0 never became ready, because it needs that exact priority. The observer moved 62 lower.
- That a deferred completion can always be submitted later. On a suspended server, it had not met the rule that drops it, and opened after the announcement, although the router had
  moved its flow. The process now forgets a completion that has waited for it, if it finds the suspension's table.
- That a check of the generation could replace the heartbeat. A ban tool changes it with every address, and each change would defer the clients of the next few milliseconds by 300 ms. Not built.

## Cost

- Under another supervisor, after `systemctl stop`, or after a change of nftables without the process, a filter's clients on a firewalled host wait for the restart.
- With `tcp_rfc1337=1`, a filter's client on a TIME_WAIT tuple always waits for the process to destroy that socket, and for one resubmission.
- Once a host has had a firewall, the observer stays attached until `detach`.

## Not fixed

A recreated interface has no program until the restart, so Linux resets a filter's clients in that time (S27). The time is shorter now. A stored program could drop
those RSTs, but every host would need that hook, and clients that wait for a greeting would hang instead. It was not built.

Tests: tests/linux/kernel/test_kernel_deferral.py. The lab's `DescriptorStore` plays systemd's part there. tests/drivers/test_package.py kills the real unit in a guest with
Debian 13's Linux 6.12.117, which has `nft.base_seq`, and opens a filter's cookies while no process can start.

## The audit had no store

One run of the flooded audit failed its deadline: 2 of 191 attempts took 3.5 and 3.7 s. Their completions were in flight when the firewalled server's process was killed, and
five restarts were killed before they attached, so it was down for 2.9 s. I first suspected the arbiter. But the record showed Linux's numbers for exactly that time: the audit
ran its servers without a descriptor store, so the completions waited, as the manual says. No change of the product can meet 3 s in that setup.

The flooded audits now have the store, as the packaged unit does, with unchanged limits and no exemption. In one run of each, no attempt of 9,450 and 9,527 was late.
The other audits still have none.

A model reviewer accepted that if a test keeps the case without a store: a server's own cookies, with requests in flight at the kill, served once within 3 s of the restart.
The new test asserts all but the 3 s. That failed after an outage of 7.5 s whose bare ACKs were lost, because a completion with data is decided at the client's next retransmission.

## The rules in 0.4.0

The verdict on a rebuilt SYN has one source, the *observer*: a netfilter program after the last rule, and a private listener that discards the
SYN. The packaged unit keeps both in systemd's descriptor store, so they outlast a crash and `systemctl restart`, but not `systemctl stop`.

| While the process is down or paused | New SYNs | Completions of a filter's cookies |
|---|---|---|
| The host has no netfilter hook | Get cookies | Open |
| The observer exists, and the nftables ruleset is unchanged | Get cookies | Open, if the rules accept their SYN |
| The nftables ruleset has changed, or the observer is gone | Linux answers with its own numbers | Wait in a queue for the process, which then shows the rules each SYN once |

A pause counts after 1 s. Completions also wait for the moment between a host's first rule and the observer's attachment; one with data is decided at its retransmission.
The last row also applies under another supervisor, and on a kernel without `nft.base_seq` in `struct net`.
Only the process removes a TIME_WAIT socket that ignores RSTs (`tcp_rfc1337=1`), so a filter's client on such a tuple waits too.

If a client's ACK and first data reach two CPUs, one waits until the other has finished, or has stalled for 0.5 s.
