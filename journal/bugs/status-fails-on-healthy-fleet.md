# `status` exited with 1 on a healthy fleet

Model testers of the fleet commands and of the key commands found two cases.

**With `--exclude`,** the excluded server's probes counted as lost until a repeat showed otherwise, and only 20 a poll are repeated. Unrepeated
ones that got a SYN-ACK are now no evidence. The first attempt verified a fleet that lost a fifth of a filter's flows, by trusting repeats from before
the routes were known. It also took random loss of the one decisive repeat for a fault, so a server's SYN-ACK now serves too.
Test: `StatusTellsAnExcludedServerFromALoss`.

**During `retire`,** a node one step behind "accepted the retired key without expiry" 124 s before that expiry. It is now a warning until the node's clock
reaches the expiry. Test: `MissedRetirementIsARiskFromTheExpiryOn`.
