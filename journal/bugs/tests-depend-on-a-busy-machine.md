# Two tests failed on a busy machine

A CI run beside other work found both. Neither cause is in the product.

- **A carrier flap.** `test_no_fault_of_syntick_or_bird_moves_a_session` saw 42 slow IPv4 handshakes reset. Its flap of 1.2 s had lasted 3.1 s. A server's ARP
  resolution then fails, and Linux drops the half-open sockets whose SYN-ACKs were waiting for it. With flaps of 2.2 to 7 s, 44 to 50 handshakes were reset, with
  syntick and with it detached. `flap_carrier` now lets the servers send 30 ARP requests, and those flaps reset none. The flap and the assertions are unchanged.
- **Files of libfaketime.** `test_no_process_outlives_the_runner` found a file named after a child's process id. The machine had 60 such files from killed
  processes, so a reused id is the likely cause; the id was not recorded. The test now ignores the files that are older than the runner.
