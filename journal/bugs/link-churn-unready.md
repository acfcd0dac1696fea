# Links that came and went made a server unready

A model tester of the guards found it. Beside 250 changing veths, 71 of 3,644 readiness replies were "cannot list the network interfaces:
Interrupted system call", and `insert` refused.

**Cause.** Linux marks a dump whose objects changed meanwhile, and the server took that for a failure.

**Fix.** The dumps of links and routes accept such changes, whose notifications cause another update anyway.

**Test.** `test_server_stays_ready_while_links_come_and_go`.
