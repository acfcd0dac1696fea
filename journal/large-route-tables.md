# More routes than the server mirrors

## Problem

The server mirrors up to 32,768 prefixes of each family for its cookie SYN-ACKs, and dropped the longest ones beyond that. Their clients then matched a
shorter prefix. With 40,000 routes and a default route on a management link, a flooded server that reported ready failed its clients (X7).

## Options

| Option | Result |
|---|---|
| `bpf_fib_lookup` for each SYN | Measured with `BPF_PROG_TEST_RUN` on Linux 7.3, three runs of a million: 99 to 101 ns with one route. But with `forwarding=0`, which is a server's setting, it returns `BPF_FIB_LKUP_RET_FWD_DISABLED` in 36 ns, also with `BPF_FIB_LOOKUP_OUTPUT`. It cannot tell either whether a mark would change the route, so most of the mirror would stay. |
| `bpf_redirect_neigh` without a neighbour | Linux looks the route up, but only among those of one given interface. |
| A larger mirror | Each change of a route repeats one netlink lookup for each prefix, so a full BGP table would never be current. Not built. |
| Be unready beyond the limit | Loses the filters' cookies too, which need no route. |
| **Replace each omitted prefix by its /14 block, which has no route** | Chosen. Linux answers those clients' SYNs. The packet path is unchanged. |

Leaving out only the omitted prefix's own parent would turn cookies off for a default route. The blocks also keep the example address of a shorter prefix
out of an omitted one, which was a second way to a wrong route. With a full BGP table nearly every block is left to Linux, so such a host needs a filter in a flood.
