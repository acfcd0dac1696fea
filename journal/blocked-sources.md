# A million blocked prefixes

## Problem

`blocked_sources` is read for each of a flood's SYNs, and holds prefixes of any length in both families. A DPDK worker has about 95 ns for a SYN, and the goal was to keep 0.85 of its rate.
A structure that tells a million addresses from others needs over 1 MiB, and the frames flush the 2 MiB L2 cache every few thousand packets. So the roofline is one L3 access for each SYN.

## Structure

Only the last was built.

| Option | Verdict |
|---|---|
| Binary search in merged ranges | 20 dependent loads, about 8 of them misses. |
| A hash table for each prefix length | Up to 129 tables, or 7 dependent misses by a search on the lengths. |
| DIR-24-8, or a bit for each address | 64 to 512 MiB, and nothing for IPv6. |
| **A bitmap over the list's own span, then a radix tree whose nodes fit their keys' span** | One load for most sources that are not listed, and two more for the others. Each level of IPv6 clusters adds two. One template serves both families. |

## Results

One DPDK worker over memif, one frame per SYN, on a Xeon guest that other work kept busy: trials of 0.1 s, alternately with a worker without limits, which answered 9 to 11 M SYN/s. Each figure is the
median of one session's 9 to 41 ratios. Single ratios ranged from 0.6 to 1.3. The rate limit's bots were loaded by a trial patch.

| Step | 100 prefixes | A million | A million limited bots | Other ports, limited |
|---|---|---|---|---|
| Lookups before the responder, with a bitmap of 1 MiB | 0.92 | 0.73 | | 0.89 |
| Prefetch before the responder, finish after it; 4 MiB | 0.91 | 0.84 | 0.89 | |
| The responder has become faster; less arithmetic for other ports | 0.86 | 0.86 | 0.85 | 0.92 |
| A table for the summary's bits | 0.90 | 0.83 | 0.85 | 0.93 |

In profiles the lookups take 11 to 12% of the worker. In the third session, a million IPv6 prefixes under an IPv6 flood kept 0.98, a list that blocked 45% of the flood 0.80, the rate limit without bots
0.98, and a million prefixes beside a million bots 0.72. So the goal is met only just, and not with both limits at once. A limited packet for another port still costs 7% more than a SYN.

`bench/run limits` has no transport, and its packets come from DRAM. It gives the cost on a tunnel with large bundles, in million packets per second, as the median of 9 rounds:

| Limit | Random sources | All refused | All refused, a few sources busy |
|---|---|---|---|
| None | 40 | | |
| 100 prefixes | 28 | | |
| A million prefixes | 24 | 16 | 20 |
| A million clustered IPv6 prefixes, IPv6 flood | 14 | 10 | |
| Rate, without bots | 43 | | |
| Rate, 100 bots | 30 | | |
| Rate, a million bots | 27 | 18 | 21 |
| Other ports: sprayed; one port | | 21; 21 | |

**Wrong guesses:** that independent loads in a tight loop overlap well enough. That load was 61% of the lookup's time until it was prefetched a whole responder pass ahead. And that a short list would be free: the
scalar pass over the packets costs nearly as much as the misses. The next step is to compute the index on the responder's lanes, which already hold the sources.

## Reloading

Two million lines take about a second. The main thread also answers `watch` and feeds the watchdog, so another thread reads the file while the main thread keeps serving, and the reload stays all or nothing.
Workers exchange a pointer, and the main thread frees the old tables. The reader of [proven sources](proven-source-exports.md) needed no change for DROP lists with `;` comments, netsets, `ipset save` or `deny` lines.
It refuses ranges, wildcards and host bits by line.
