# On Linux 6.12 the lab's XDP filter returned no frame

A model developer found it by running one case of every BPF test module in the 6.12 guest. All three of the filter's failed, so `make test` as root
and `make demo-linux` could not pass on Debian 13's kernel.

**Cause.** There, a frame that XDP puts on a veth's ring wakes the receiver only if that has an XDP program too. The manual says so, and the server's
test beds had one, but the filter's and the namespace lab relied on GRO. The `overload` stage also used a netlink request that needs Linux 6.17.

**Fix.** Each such veth gets a program that passes every frame, and receive threads are started through sysfs. The product is unchanged.

**Test.** `make test-drivers` runs one case of each module of BPF tests on 6.12, so a new module is covered too.
