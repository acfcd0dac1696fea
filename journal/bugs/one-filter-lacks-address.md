# One of several filters lost an address unnoticed

A model tester of the fleet commands found it. With six services and two filters, one of which lacked the IPv6 address, 24 of 60 IPv6 sessions
hung, `insert` exited with 0 and `watch` ejected nothing.

**Cause.** A probe that no node reports is blamed on the filter that reported too few of all probes. A twelfth of them is within the hash's variance.

**Fix.** Each address with persistent losses is judged alone: a filter that reports none of its probes, while others do, is at fault. With
more than two services, the one that is losing probes gets half of the samples. **Cost:** the other services are sampled half as often meanwhile.

**Test.** `OneFilterThatLosesOneAddressIsFoundAmongManyServices`.
