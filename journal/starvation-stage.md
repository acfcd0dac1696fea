# Saturating the servers in the Linux demo

## Problem

On an idle 32-vCPU guest, `make demo-linux` exited with 2 (X15). Its `starvation` stage raises the flood until the servers have no idle time, but only to the rate that the
senders sustain: 290,000 SYN/s left the servers' 20 CPUs 20% idle. On four CPUs, 120,000 SYN/s left them 17% idle. The faster the server gets, the more machines fail this way.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Give the senders more of the CPUs | Every other stage needs the servers' share ([faults-at-peak.md](faults-at-peak.md)), and the right ratio depends on the machine. |
| Raise the connection rate | The clients' CPUs are a limit too. |
| Run busy loops on the servers' CPUs | Processes compete fairly with BIRD and nginx, while a flood's softirqs come first, which is what the stage tests. |
| Move whole servers onto fewer CPUs | With 60 servers, the CPUs that have one server less stay idle while the others are a third over. |
| **Let all servers share the CPUs that they keep busy** | Chosen. At the senders' limit, the stage multiplies the number of CPUs by their busy share, moves every server's processes and receive path there, and measures again. |

## Results

Two runs on four CPUs of a busy machine went from two CPUs to one, which was then 0% idle, at 41,000 and 60,000 SYN/s. No session broke. The hypervisor took 12% of the
first run's CPU time, so only the second was valid.
