# Loading the first NAT chain reset handshakes in progress

A model tester of host setups found it: 6 resets in 100 loads.

**Cause.** The program reversed only an entry that had been through NAT, and the chain could appear after the SYN.

**Fix.** It looks for NAT's hook again just before it opens the connection. A hook that appears while that one packet is between the program
and INPUT still reset its client: 2 in 200 loads, instead of 15 and 21. So the egress program now drops Linux's RST for each
completion that is opening a connection without a reversed entry, and the completion is tried again: 0 resets in 200 loads.

**Failed attempt.** Dropping only one RST for each handshake still reset the client behind NFQUEUE. Counting the completions did not.

**Cost.** A table of 512 KiB, and reading the headers of each outgoing packet of up to 74 bytes. Beside NAT, a rule that rejects the completion
resets its client only at the second attempt.

**Tests.** `test_first_nat_chain_resets_no_handshake_in_progress` in tests/linux/kernel/test_kernel_netfilter.py.
`test_first_nat_chain_resets_no_completion_in_netfilter` holds the packet in that window with NFQUEUE.
