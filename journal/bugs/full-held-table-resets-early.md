# Open: with a full table, a client is not reset between 60 and 61 s

- **Found by** a model review that compared the manual's promises with its limits.
- **Symptom:** beyond 65,536 held completions, a waiting client is reset at once. Beyond three quarters of that, one that has sent data is reset only
  after its cookie has expired.
- **Cause:** a reset at the deadline needs an entry until then.
- **No fix is possible with bounded memory.** A waiting client sends nothing more, and one with data is silent from about 52 s to 104 s. So the server must store
  each one's tuple and cookie for 60 s, and it cannot limit their number, because a filter answers their SYNs. A larger table only raises the rate that it takes,
  now 1,100 connections/s for a minute.
- **Test:** `test_client_beyond_a_full_table_is_not_reset_before_its_deadline` is an expected failure.
