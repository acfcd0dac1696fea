# Open: a healthy filter's BFD session went down in the Linux demo

One run of `make demo-linux` on 06fa0ba, on an otherwise idle 32-vCPU guest, failed one check. In the stage `faults`, 0.7 s after the removal had reconfigured the router's BIRD, the filter's BFD session went down for 0.75 s
without a fault of its link. The router logged no expiry of its own timer. All 1,169,471 connections of the stage were answered within 3 s, and no session broke.

The cause is unknown. The hypervisor took 2.9% of the stage's CPU time, so a stalled BIRD is possible. The run was not repeated, no fix was tried, and there is no test.

The stage `starvation` was invalid: 290,000 SYN/s left the servers 20% idle. An earlier run had the same result. The other eleven stages passed.
