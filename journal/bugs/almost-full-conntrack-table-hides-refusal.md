# An almost full conntrack table changed the self-test's verdicts (G10)

- **Symptom:** above 31/32 of the table, every refusal counted as "the table is full". A refused service admitted a filter's cookies, and a closed port made its range unready.
- **Fix:** a port that was refused before stays refused, and a range's other ports are exempt from that result as from a refusal.
- **Wrong guess:** that those two sufficed. The test then opened a listener on a closed port. That port came to stand for the range, and the search for an open one ran only after a refusal.
- **Left:** a refusal that begins while the table is full is reported as a full table. The rules still judge each cookie's SYN.
- **Test:** `test_almost_full_table_changes_no_verdict_on_a_closed_port`, in a guest.
