# From twice its capacity, a tunnel filter can lock returning players out

Open. CI found it once `overload.toml` had its [full flood](../restored-tests.md) again.

- **Symptom:** at 160,000 SYN/s against a capacity of 80,000, the filter's replies fell to about 1,000 a second, and 5 of 67 returning players were late.
  No session broke, and nobody was half-accepted. Seven other runs passed. At four times the capacity, 66% were on time in both of two runs.
- **Cause, from reading:** receiving and shedding a SYN costs about half as much as answering it. At twice the capacity shedding alone fills the worker's time,
  the queue grows, and the last replies give way to the sessions.
- **Attempt, undone.** The shedder kept its minimum share of replies for proven sources at any queue length, and after an overflow. In single scaled-down runs, all returning players were on time
  at two and four times the capacity, with and without the change. At eight times only 88% of 66 were, and 14% in the worst window; the unchanged filter was not run at that rate beside it.
  Replies during an overflow also risk half-accepted clients.
- **Second attempt (F16): a cheaper lookup of repeated SYNs** ([known-syn-tags.md](../known-syn-tags.md)). It is kept, but cannot end the collapse: a shed SYN never reaches that lookup.
  In scaled-down runs on a busy machine, all returning players were on time in 6 of 6 at twice the capacity, and so they were in one run without the change. At eight times, 53%, 55% and 63% were;
  the hypervisor withheld over a fifth of the CPU time in two of those three runs. None had a broken session or a half-accepted client.
- **A socket filter** could drop SYNs before the queue without a privilege, but it accepts or drops a whole bundle or segmented send, sessions' packets included. [It was built later](../tunnel-early-drop.md): it restores the replies and the sessions, but not the returning players' advantage.
- **A fix** needs a cheaper drop, or a queue of their own for proven sources, as [for session packets](overload-loses-session-packets.md).
- **Tests:** `test_returning_players_get_in_from_twice_the_capacity` is an expected failure. So that it fails every time, it goes on to four and eight times the capacity;
  a fix for twice the capacity must therefore remove it by hand. Beside it, CI requires the scenario to pass at 1.5 times the capacity.
