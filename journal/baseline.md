# Baseline

The first commit on which `lab/demo` passed at full scale is **3a56275** ("Start lab processes in process groups, not
sessions"). Later versions are measured against it.

One run of `taskset -c 0-17 lab/demo` on a 32-core AMD EPYC (Zen 5) KVM guest with Linux 7.3. Other jobs shared the
machine, some of them these cores: the load average was 50 to 66. Transport: UDP tunnel on loopback, one packet per
datagram, 123 datagrams per send from the flood generator and 114 from the filter.

| Main run: 60 servers, 30,000 connections/s, 200,000 sessions, 10 M SYN/s and 100,000 forged ACKs/s | |
|---|---|
| Answered within 3 s | 99.9985% of 723,049 attempts |
| On the first SYN (attempts without random loss) | 99.80% |
| Worst second | 99.9898% |
| Broken sessions; half-accepted connections | 0; 0 |
| New connections, net of RTT | p50 6.7 ms, p99 230 ms, p99.9 1,004 ms |
| Session requests, net of RTT | p50 3.6 ms, p99 141 ms, p99.9 254 ms |
| Filter (3 workers), user and kernel time in the busiest second | 1.57 cores, 22 MiB |
| Servers; router; clients; flood | 6.48; 4.73; 2.69; 1.20 cores |

| Control: 2 servers at 0.1 cores each, 1,000 connections/s, 10 M SYN/s | Answered within 3 s |
|---|---|
| With the filter | 100% of 6,191 |
| Without it | 14.3% |

The runs on earlier commits that did not pass are in [lab-runner.md](lab-runner.md).
