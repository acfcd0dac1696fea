# Packages and service privileges

## Problem

A node holds the fleet's secret and parses hostile packets, but BPF and raw sockets need capabilities. Installing a package
must also never change the traffic's path.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Units | One filter unit with every capability; one for each transport | One each. The tunnel needs only `CAP_NET_ADMIN`, for its receive buffer. The shared settings are one `syntick-.service.d` drop-in. |
| Keyring | `LoadCredential=`; a file that is reread | A file. systemd 252 fixes credentials at the service's start, so a rotation would need restarts. |
| Upgrade | Restart the units, as debhelper does by default; leave them running | Leave them. A fleet-wide upgrade would otherwise restart all servers at once. |
| Completion | A list of flags; parse `--help` | `--help`, so it cannot go out of date. |
| Key mismatch alert | Differing generations; a key that issues but that some node lacks | The second. Generations differ during every healthy rotation. |

I first gave the AF_XDP filter `CAP_SYS_ADMIN`, like the server. It needs `CAP_BPF`, `CAP_PERFMON` and `CAP_IPC_LOCK` instead,
because it does not reopen an earlier process's maps.

## The first run under a live systemd

Until then the units had passed only `systemd-analyze verify` and a run with their capabilities. I followed the manual on four
clean Debian 12 roots under systemd-nspawn (systemd 252): a router with BIRD, a filter on AF_XDP and two servers with nginx,
under 20,000 SYN/s. The hardening needed no change. The defects were all in the life cycle:

| Observed | Options | Chosen |
|---|---|---|
| A rebooted node has no keyring, so its start job stays open and `multi-user.target` waited for it. A configuration agent ordered after that target could never deliver the keyring. | Send `READY=1` at once; a start timeout; `DefaultDependencies=no` | The last. `systemctl restart` should return only when the node serves, and a timeout would only add restarts. |
| `apt purge` left the server running without a unit. Once it was killed, its BPF programs dropped every SYN, and the binary that detaches them was gone. | Detach in `prerm`; refuse the removal | Refuse. A forced detach resets every handshake that an inserted filter answers. |
| The units' preset was `enabled`, which an image's first boot applies. | | A preset file that disables them. |
| The examples had no publish command, so `rotate` waited 300 s for a keyring that nobody had copied. | | An ssh example, a warning, and `keys publish`, which a rebooted node needs anyway. |

## Checks

- `systemd-analyze security` rates the exposure 2.0 (tunnel filter), 2.3 (AF_XDP filter) and 2.5 (server), of 10.
- The watchdog replaced a paused filter and a paused server within 5 s, without a core dump. None of 120 requests failed
  during either pause, and none of 60 during a restart of both.
- The tunnel unit read an HTTPS source by name, with a client certificate. An upgrade left the process running.
- lintian reports nothing. The lab package ran the demo scenario as an unprivileged user.
- Not checked: `DevicePolicy=` outside a container, and the dashboard in Grafana, which Debian does not package.

## Start, reload and restart, revisited

| Observed | Options | Chosen |
|---|---|---|
| `systemctl enable --now` hung until the keyring existed. My earlier choice above was wrong: a user sees a hang, not a reason. | A start timeout; `READY=1` after at most 1 s | The second. Since the key lease, a restarting node serves before it has read its keyring. The unit has its default dependencies again. |
| `systemctl reload` succeeded for a file that is valid for a start but changes a key that cannot be reloaded. | `Type=notify-reload`, which needs systemd 253; polling `/status`, whose address is in the file that was just changed; a reply to the signal | The last. `syntick reload` queues SIGHUP with a number that names an abstract socket. It needs no configuration, and works for `watch` too. |
| A unit that could not start was restarted every 100 ms, for ever. | A start limit, which leaves the node down after its cause has gone; `RestartSteps`, which needs systemd 254; 2 s | 2 s. The BPF programs work meanwhile. |

## Following the manual with 0.3.0

I read only the manual, and then followed it on five Debian 12 roots with their own systemd, sshd and network namespace: a router, two
servers, a filter and the operator's machine. The steps were the rollout, a flood of 8,000 SYN/s, a new service, standby, an emergency rotation,
the return to 0.2.0, the upgrade from it, and the removal of the package. 20 connections/s and 20 sessions ran throughout. `server detach` waited 6 s
instead of 120.

| Observed | Change |
|---|---|
| The rollout published the keyring before any step had copied `install-keyring`, and never said that root needs ssh. | Step 1 copies the routing files first. |
| "Start BIRD" does nothing on Debian, where the package has already started it with its own configuration. | Restart it. |
| The upgrade replaced the routing files before any host had the package that contains them. | The operator's machine gets the package first. |
| `service-route-watch.service` has one server's address, which every other server must change. | The page says so. |
| An emergency rotation failed 13 connections that began within 0.75 s, not only "the handshakes in flight". | The limit is stated as it is. |

The first four came from reading, and were repaired before the first run. Clients failed only at the rollout's announced change of the hash
and in the emergency rotation. In one run, at a load average of 120 with all hosts on one CPU, the filter's BFD session expired while a
server started. The filter was out of the path for 4 s, and no client noticed.

In two of the first three runs, BFD expired when the 0.2.0 nodes started after the rollback, and again 3 s later: that release's
[known stall](faults-at-peak.md). Once this made the following `insert` fail and undo itself. The rollback now waits 10 s before it.
