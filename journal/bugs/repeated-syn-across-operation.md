# A repeated SYN got two sequence numbers across an insertion, a removal or an activation

Superseded in 0.4.0 by [one sequence number](../one-sequence-number.md).

- **Found by** a model tester of the filter.
- **Symptom:** a client behind a Linux NAT repeated its SYN, and a filter entered or left the path, or a key was activated, in between. `connect()` returned, and
  then the client was reset or hung: about 60 of 100 after one lost SYN-ACK, and 100 of 100 over a path of 1.3 s.
- **Cause:** one SYN-ACK had a cookie and the other Linux's own number. Conntrack follows only one of them. The end of a flood did the same, and an activation gave two cookies.
- **Fix:** every change between Linux's numbers and cookies now happens where it costs nothing.
  - From Linux to cookies at a server, Linux's half-open socket answers the repeat. So `insert` first has the servers issue cookies, with
    probes that have another window scale, and waits 3.5 s. Under a flood they issue cookies already, and it does not wait.
  - `watch` does the same before it restores a filter, which then takes 3.5 s instead of 2 without a flood.
    `test_watch_starts_cookies_for_a_restoration` checks the cookies, but not the wait.
    A model tester found that a restarted `watch` did not. It now does in the last 3.5 s of its 10 s, if its probes have opened a connection.
  - From cookies to Linux, only at the end of a slot, where the cookie changes anyway. The new persistent map `held_slots` has each
    service's slot. A server starts a hold when it opens a filter's cookie, which also covers a filter's crash. `remove` sends the same probes,
    because a quiet service may have opened none.
  - From one key to the next, also at the end of a slot. A node reports the activation as pending until then, and `retire` waits, so the
    old key's last cookie still has its whole window.
- **Rejected:** a filter that passes SYNs in its first seconds. It would cover a route that is changed by hand, but would delay the protection
  from a slow flood, and a filter cannot tell an insertion from the end of a pause in its traffic. The request needs no MAC of its own: the
  probe is authenticated and counts once, and anybody can start cookies with a flood.
- **Cost:** cookies last up to 70 s longer after a flood, a large burst or a filter. Without a flood, `insert` takes 3.5 s longer. A rotation takes up
  to 70 s longer. `remove` takes about 0.3 s longer, and 2 s at worst. A SYN that a server looks up reads one more word.
- **Tests:** `test_route_changes_behind_nat.py` and `test_kernel_repeated_syns.py`.

## Failed attempts

A model tester of this fix found the first two, and the audit the third.

- A server held a slot only if no SYN had reached it for 1 s, so a health check hid the filter. Now any cookie of the current slot holds it.
- `remove` read the master copy first, and hung on a stalled file system. It now waits 0.5 s for it
  (`test_remove_withdraws_the_route_while_reading_the_master_copy_blocks`).
- At the end of a lease Linux answered `watch`'s probes, whose half-open connections started a hold. The restarted server then issued cookies for the rest
  of that slot, without a flood. A server that cannot issue cookies now starts no hold (`test_server_that_cannot_issue_cookies_holds_no_slot`).

## Left

- Under a flood `insert` waits only 0.5 s, so as not to delay the protection. That leaves a client of another, unflooded service exposed if it
  loses Linux's SYN-ACKs for longer.
- An [unannounced insertion](#an-unannounced-insertion) has no such preparation. `syn_cookies = "always"` needs none. Nor has a restoration on trial (an expected failure)
  or within 60 s of refused cookies: cookies may have caused that ejection, and the hold would outlast a second ejection.
- A filter that fails or returns to standby before a server has opened any of its cookies in that slot. Standby could resume only at the end of
  a slot, but `standby_hold_s` promises otherwise; that was not built.
- A client that loses every SYN-ACK of Linux for over 3 s across `insert`.
- A repeat across a change of the slot (`test_change_of_the_slot`, an expected failure). A node without state for each SYN computes the
  cookie from the SYN and the time. The cookie must expire, so for any SYN there is an instant at which it changes, and a repeat does not say when
  the first SYN was sent. Staggering that instant by flow only moves it. Conntrack would accept both numbers if they were within
  one window, at most 2^16. But then whoever has an expired cookie guesses the current one once in 2^16 attempts, where P3 allows 2^-24.

## An unannounced insertion

A filter sees no reply of a server, and a repeated SYN looks like a first one. So if Linux answers SYNs while there is no flood, a filter that answers the first
SYN that it gets can give it a second number. The connection cannot survive that: the NAT follows the first SYN-ACK after the repeat, and the server never
sees the client's ACK. One of the two premises must go.

| Design | Result |
|---|---|
| Servers always issue cookies | `syn_cookies = "always"`. As the default, it would bring every limit of cookies into plain use. |
| A filter passes SYNs below a rate | `standby_rate`. |
| A filter passes SYNs for 3.5 s after 2.5 s without traffic, below 100,000 a second | Built for XDP: [filter-entry-wait.patch](filter-entry-wait.patch). Not merged. |

With the patch, the tester's four trials failed 0 of 100 clients each, and `test_insertion_without_a_wait` and `test_return_of_a_filter_in_a_later_slot`
passed. But a ready filter with little traffic then no longer answers SYNs, as the manual says that it does: 20 of 77 sampled tests failed. Every user would lose that promise, and a flood
below that rate would reach the servers for 3.5 s, to protect an insertion that bypasses `insert`. So the attempt failed. It does not cover a return to standby, or a flood of another service.

Not built: the filter marks the SYNs that it passes, and a server answers a marked SYN with a cookie unless it has a socket for it. Clients would then
always get a cookie behind a filter, and the server would learn of the filter before any completion. The mark is a message between nodes, against P6.
