# Keepalives got no reply after a lost last ACK

A model tester dropped the last ACK of 40 clients that waited for a greeting, with a keepalive each second. All timed out. Linux's cookies reset them at once.

- **Cause:** the search found the cookie at offset -1, and dropped the keepalive as an early segment, however often it came.
- **Failed attempt, undone** (in 25296b4): the server answered with a keepalive, which made the client repeat its completion, and served 40 of 40. But a lost ACK
  looks like an idle session that the router has moved. A model tester of that fix moved 40: the second server opened each too, and every client read both servers' bytes.
- **Second attempt:** the reset after 3.5 s of repeats covered that offset too. It took up to 27 s, because the wait for a late key swallowed the repeats that count.
- **Fix:** any repeat at that offset is reset.
- **Cost:** a client that could have been served is reset, as with Linux's cookies, but only from its second keepalive on, and after the 5 s wait for a late key.
- **Test:** `test_keepalives_after_a_lost_completion_draw_a_reset`, and `test_keepalives_do_not_reset_a_held_client` as a control.
