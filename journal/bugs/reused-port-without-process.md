# A client that reused a port while the process was down hung for good

A model tester of the whole cluster found it: 20 of 20 clients that waited for a greeting hung after a restart of 2 s.

**Cause.** Without its process, the program turned the completion into a keepalive and kept nothing.

**Fix.** It also queues the completion, which the next process holds and probes.

**Cost.** None measured.

**Tests.** `test_tuple_that_is_reused_while_the_process_is_down_is_served_by_the_next_one`.
