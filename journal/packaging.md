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

## Checks

- `systemd-analyze security` rates the exposure 2.1 (tunnel filter), 2.5 (AF_XDP filter) and 2.7 (server), of 10.
- Each daemon became ready as an unprivileged user with exactly its unit's capabilities, and the two that attach BPF programs
  did so again over their attached programs. Under `strace`, `bpf` was the only call outside `@system-service`, and all
  socket families were among those allowed.
- The units pass `systemd-analyze verify`, but have not run under a live systemd. The dashboard's queries are tested against
  Prometheus, but the file has not been loaded into Grafana.
- lintian reports nothing. Both packages installed in a clean Debian 12 root, enabled nothing, and ran the demo scenario.
