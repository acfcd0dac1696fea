# The audit

The first audit predated the in-kernel server, and used static routes, a link without delay and no operator commands. It could
not see a fault that needs a handshake in flight at the moment of a change. `tests/audit/test_operations.py` adds the shipped
routing files and a round trip of 20 ms.

## What the record contradicted

| Record | Cause | Fix |
|---|---|---|
| 2 connections reset after `connect()` when a SYN rule was added under a flood; stock Linux reset none. `service-route drain` adds such a rule. | The service turned to stock Linux at once, with the server's own cookies in flight. | A server that has just issued cookies accepts them for 1 s more. Behind a filter it issues none, so a ban still applies at once. |
| 2 connections reset at the end of a key lease | The program issued cookies up to the lease's last millisecond. | It stops a sixteenth of the lease earlier, at least 1 s. |
| `status --service` failed after a reload: "packets do not arrive on interface" | Connections from before the reload were compared with packets counted since. | An added service is judged from its first whole interval. |

An unconditional grace period was rejected: with a filter inserted, a banned client would get in during it.

## Seen and left

- Stock Linux under the same flood failed 2 of about 6,600 attempts, one reset and one hang. The servers' own cookies failed none.
- A banned client was served 31 ms after a new SYN rule: the loaded server took about 100 ms to notice the rule, and was ready
  meanwhile. Comparing nftables' generation in BPF would not cover a filter's cookies, and would stop cookies at each update of
  a ban list. This was a fault, since stock Linux applies a rule at once. A margin of 0.5 s in `check_bans` was tried and
  withdrawn after a review: it only hid the fault. It ended when the host's own rules began to judge each cookie connection.
- A drain under a flood takes up to 63 s longer, because forged half-open sockets count as sessions.
- A restarted `watch` does not know why a filter was ejected, and restores it after 10 s instead of 2 s.
- A serial application at 25 connections/s and a capacity of 15/s, behind a filter for 69 s, served 321 of 1,725 clients within
  20 s. The probable cause is that a held completion opens without its data, for whose retransmission the application then waits.

## Wrong guesses

- Handshakes of 0.5 to 2 s during a filter's restart looked like a fault of the filter. The likely cause was the audit's own delay
  line, starved of CPU: they have not recurred in a valid run. The heartbeat now crosses that line.
- A flood of 10,000 SYN/s and a shorter overload of the slow service seemed a fair price for sharing the machine. A review called
  both a weaker test, and they were restored. With one sender at 100,000 SYN/s the clients stalled for 1 to 4 s; with senders on
  their own CPUs, for 0.03 s. Neither the garbage collector nor the interpreter's switch interval was the cause.
- The raw clients' 1,700 threads seemed not to need pinning at a lower flood rate. Unpinned and at a raised priority, their
  contention for the interpreter's lock took the machine to a load of 500.

## The manual's procedures

The rollout, the rollback and a reboot each lost traffic when someone followed the manual, because no test did. The audit also added its
SYN ban and drained a server only after it had removed the filter, and started `watch` only after the filter's crashes. `procedures.py`
now follows the manual step by step, under the same flood. Each host reaches its binary and routing files through links, so that the
released version's really run before an upgrade and after a rollback.

| Record | Cause | Fix |
|---|---|---|
| A healthy filter was ejected in 4 runs | Another lab on the machine held the RTNL lock for 4 to 6 s, so a thread that waited in netlink counted as stalled. | Waiting in a system call is no stall. |
| The filter left the path for 10 s in an upgrade | The released `watch` ejects a filter that is unready for a moment at its start. | The operator's machine is upgraded before the filters. |
| A filter that was cut off harmed players for 5 s in an emergency rotation | See [rotation.md](rotation.md). | 2 s, and a bound in the check. |
| `status` did not name a rebooted server that had almost no IPv4 bucket | Its quiet IPv6 buckets had returned, and both families were counted together. | Each service address is judged alone. |
| 16 clients of a full accept queue got nothing for 65 s | A held completion had no time limit. | It is reset after 60 s. |

The overloaded service now has a control: the same application on a port that no node protects. Of 3,450 attempts each, syntick's port served
2,203 and the stock one 1,868.

I first blamed the product for an ejection that took 5 s in three concurrent runs. They were in lockstep, so one machine-wide RTNL stall hit the same
step of each.
