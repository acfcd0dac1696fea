# One kind of host, and no rule is read

## Problem

Version 0.3.0 promised stock behaviour on any host. To keep that, the server emulated bridge ports, br_netfilter, SYNPROXY and conntrack
zones in BPF, and parsed nftables rules to predict where a SYN would go. Of its 106 known issues, 21 had this cause. Five of those admitted a
banned client or ended a session. Every prediction failed in both directions: a TPROXY rule with one more condition was missed (N20), and
one in a dormant table made a working server unready (X14). Each fix added a row, so the list could not end.

## Options

| Option | Result |
|---|---|
| Go on emulating | Rejected for the reason above. It had cost 254 lines for bridge ports, about 200 for SYNPROXY, 110 for a search of 65,536 zones, and 900 for rule parsing. |
| Run the steering program on the lowest device | A prototype on a bridge's port opened 20 of 20 connections without br_netfilter, and 0 of 20 with it. It would cover lower devices' chains, and nothing else. |
| Refuse every translated service as well | The smallest code, but people use published ports and REDIRECT, and those mostly worked. |
| Refuse by reading rules | It keeps the parser and both of its errors, and cannot see iptables-legacy. |
| **Refuse by listing hooks and judging packets** | Chosen. The first commit removed 1,874 lines from `src` and added 817. |

docs/firewalls.md has the resulting list.

## Where each check runs

A ban must hold between a change of the host and the process's next check, and while there is no process. So the question for each setup was
whether a cookie could get in without the rules having seen its SYN.

**Chains below the interface: yes.** A reconstructed SYN starts above them, so this check must be in the steering program.

| Option | Result |
|---|---|
| The process dumps chains and links | Leaves a window, and is blind without the process and across namespaces (a container's macvlan). |
| Defer completions while the nftables generation is unread | A ban list that grows 100 times a second would defer them all, and enslaving a device changes no generation. |
| Cache a walk for one tick | Leaves a window of one tick. Used only for SYNs, where a miss costs one cookie that is then refused. |
| **Walk `adj_list.lower` for each valid completion** | Chosen. A plain interface costs one empty list. The cost on a bridge grows with its ports, and was not measured. |

The self-test's completion takes the same walk, so `check --host` needs no second implementation. Only br_netfilter needs the process: a packet from the wire
carries its extension, but an injected one does not, and BPF cannot reach the sysctl.

The hook's type matters as much as its priority. A flowtable has an ingress hook and no rules. br_netfilter is on by default wherever its module is loaded, so a
bridge is refused for it only if the host has rules; otherwise every plain bridge on such a kernel would be. And an empty filter chain at input priority 100 had been
taken for NAT, which reversed the entries of cookie sessions and hid them from a ban (X3). Conntrack, SYNPROXY and the legacy tables had the same fault.

**TPROXY, zones and SYNPROXY: no.** The rules still judge the reconstructed SYN, and at worst the connection fails. These checks only have to make readiness
true, so they run in the process's netfilter programs:

- TPROXY has assigned a listener by the end of PREROUTING, which nothing else in netfilter does.
- The packet's conntrack entry names its zone.
- SYNPROXY's SYN-ACK has no socket and a window of 0. Linux's own cookie has no socket either, which the first idea missed. The hook list alone would also refuse a rule for port 22.

They judge every packet of a service, not only reconstructed SYNs. That has three effects: a conditional rule is found before a filter is inserted; the
refusal is renewed while it is needed, although a refused service reconstructs nothing; and an existing session in a zone reveals itself at a start.
The observation puts the service on stock Linux at once, without the process. The egress program also checks it before it rewrites a SYN-ACK, or
the client that revealed the rule would get a cookie that is then refused.

## When a refusal ends

The self-test repeats what it has found. An obstacle that only clients meet cannot be retested.

| Option | Result |
|---|---|
| Replay the client's SYN | It forges a real client, whose limits and bans count it. |
| A fixed timeout | A host whose diverted clients are rare would be ready most of the time. |
| **The next change of the ruleset** | Chosen, with a timeout of 10 s only where changes are not announced. |

The first version never recovered: the last packets before the fix were read after it, and so were stamped with the new generation. They now get the previous one.

## A refused self-test (N6)

It used to count as a pass, which hid whatever lay behind the rule. Making it a failure would break a working ruleset: one that marks a connection at its SYN and drops
unmarked packets also drops the self-test's completion, which has no SYN. So after a refusal the test is repeated exactly as a client, with a reconstructed SYN. If that
opens, the host works. If only its ACK is dropped, the rules dislike the opening itself, which used to be guessed from the presence of `ct direction` in any rule.
The retry from a neighbour of the service's address, which worked around bogon lists, is gone.

## A container's host (S1, N4, N23)

The container's server must know two things: whether to be ready, and whether this completion's SYN has met the host's rules.

| Option | Result |
|---|---|
| The host sends a heartbeat to the container | It needs the container's address, which the host does not know if NAT exempts the self-test. |
| A marker socket that BPF looks up in the host's namespace | It occupies a port there. |
| **Alternative names on the host's TAP device** | Chosen for readiness. `RTM_GETLINK` reads them across namespaces, and they end with the process. |
| The host tags each completion in `tc_index` | A classifier overwrites it, and a neighbour's or the host's own connections have no tag. Kept only for the fallback in which the host deletes its entry. |
| **Look up the host's conntrack entry** | Chosen for completions. An entry without a reply was picked up at this ACK. That also covers br_netfilter, which translates the completion before the host's server sees it. |

Both apply only if the namespace at the other end of the veth has NAT hooks. Otherwise NAT is on a machine where no server can run.

A host dropped probes' completions unless its self-test was forwarded. Passing them all through PREROUTING would show stray ACKs to the rules of every Docker host. They now pass only
once NAT has translated a client of that service, and the observer drops those that it has not translated.

## Two regressions of reading no rule

A model reviewer found both with probes that pass on 0.3.0.

**REDIRECT beside DNAT for some sources (G1).** With the server's own cookies, 5 of 5 forwarded clients were reset, and it stayed ready.

| Option | Verdict |
|---|---|
| No cookie on a redirected port beside another NAT rule | That is N21, and counting the rules is reading them. |
| Stop only after the container's RST | It would spare a container that has a server. But a restart of the application also draws an RST, and nothing announces the repair. Not built. |
| Refuse the service, like TPROXY | It would also reset a filter's redirected clients, which 0.3.0 served. |
| **Stop issuing, and be unready, at the first forwarded handshake** | The steering program does it at once, so only the handshakes in flight fail. Each later one renews it. |

The first client stays open, with a strict xfail. A port that is not redirected is unchanged: 0.3.0 also reset those clients, and with a server in the container that setup works.

**A published port beyond a range's first 64 (G2).** The server was ready until that port had reset a filter's client. A whole test of each port would take a millisecond or more, and
keep state. Beside NAT, the self-test now sends one SYN for each port to the end of PREROUTING, and tests only the first port that is forwarded or meets an obstacle.
A round ends after 3 lost SYNs, because each costs 10 ms, and because a rate limit in PREROUTING must keep its tokens for clients.

## What it cost

- A redirected port now gets cookies beside any other NAT rule (N21). If one of those forwards some sources to a container without a server, the first such client is reset (G1).
- Under a flood, a TPROXY rule for some sources costs its first client: 9 of 10 were served in one run. Version 0.3.0 read that rule, if it was simple.
- An ingress chain that is on both the interface and a lower device used to pass. It is refused, because a rule in it may name the lower device.
- One guard for SYNPROXY stays. Its sessions keep their shifted numbers after the rule is removed, which is the fix that the server asks for, so they must not be dropped as out of range.

Clang 19 emitted a CO-RE relocation with an invalid type for `all[0]` of an address that was reached through a relocated reference. The addresses are copied with `bpf_probe_read_kernel` instead.

## How the server finds a refused setup in 0.4.0

| Setup | Found | By |
|---|---|---|
| Bridges and ingress chains | At the first handshake, also without the process | The steering program lists the kernel's hooks on and below the interface before it opens a connection. |
| TPROXY, SYNPROXY and zones | At the first packet that meets the rule | Netfilter programs see what has happened to each packet of a service, the self-test's included. |
| IPsec, and a refused self-test | Within 3 s | The list of policies, and the self-test. |

No ban is bypassed before that, because a cookie opens no connection unless the rules have accepted its SYN.

A rule that spares the self-test, such as TPROXY for some sources, shows only when one of its clients connects, so `check --host` misses it. Without
a flood or a filter, Linux serves that client. The refusal lasts until 1.5 s after both the next change of the ruleset and the last such packet. With
iptables-legacy's `raw`, `mangle` or `nat` table, or br_netfilter on a lower bridge, it also ends 10 s after the last such packet.
