# Open: keepalives get no reply after a lost last ACK

A model tester dropped the last ACK of 40 clients that waited for a greeting, with a keepalive each second. All timed out. Linux's cookies reset them at once.

- **Cause:** the search found the cookie at offset -1, and dropped the keepalive as an early segment, however often it came.
- **Failed attempt, undone** (in 25296b4): the server answered with a keepalive, which made the client repeat its completion, and served 40 of 40. But a lost ACK
  looks like an idle session that the router has moved. A model tester of that fix moved 40: the second server opened each too, and every client read both servers' bytes.
- **Second attempt:** the reset after 3.5 s of repeats covered that offset too. It took up to 27 s, because the wait for a late key swallowed the repeats that count.
- **Third attempt, undone** (c7cdafb): any repeat at that offset was reset. A model tester of that fix showed resets of clients that were served before: 8 of 24 in
  a container whose host held their completions under a SYN limit, 9 of 10 held clients whose route moved to a second interface, and 40 of 40 that sent a request
  after a keepalive. The process cannot tell a lost completion from one that waits elsewhere. A client with keepalives does time out, so the hang is the lesser harm.
- **Tests:** `test_keepalives_after_a_lost_completion_draw_a_reset` is an expected failure, and asserts that keepalives open no connection.
  `test_keepalives_do_not_reset_a_held_client` passes.
