# Loading the first NAT chain reset handshakes in progress

A model tester of host setups found it: 6 resets in 100 loads.

**Cause.** The program reversed only an entry that had been through NAT, and the chain could appear after the SYN.

**Fix.** It looks for NAT's hook again just before it opens the connection. A hook that appears while that one packet is between the program
and INPUT still resets its client: 2 in 200 loads, instead of 15 and 21. That is still open.

**Test.** `test_first_nat_chain_resets_no_handshake_in_progress` in tests/linux/kernel/test_kernel_netfilter.py.
`test_first_nat_chain_resets_no_completion_in_netfilter` holds the packet in that window with NFQUEUE, and is expected to fail.
