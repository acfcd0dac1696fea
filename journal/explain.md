# Explaining real captures

`syntick explain` had been tested on captures that Scapy wrote. The first ones from tcpdump and dumpcap, taken on a Linux
router as the runbook says, gave wrong or unusable answers.

| Observed | Options | Chosen |
|---|---|---|
| On the client's veth, every inbound packet was `drop: bad_checksum`, which hid that one SYN was really `mss_too_small`. The capture precedes checksum offload. | Print a hint (the first version); ignore all checksums; recognize the offload | Recognize it. Linux leaves the pseudo-header's sum in the field, so that value is completed. A corrupt checksum equals it once in 65,536. |
| With a snapshot length of 60, the same SYN was `reply: syn_answered`, because a cut packet skipped the option checks. | Guess from the captured bytes; no verdict | `unknown` if a header is cut. If only the payload is cut, the packet takes the normal path with a recomputed checksum. |
| One HTTP request under `-i any` was 38 frames, because a segment crosses up to five interfaces. | Hide the copies; summarize | `--summary`. The copies show where a packet stopped, so they stay. A connection's result only advances, so copies do not change it. |
| libpcap 1.10 refused `dumpcap -i A -i any`: a pcapng file's interfaces must share one link type. Selecting one interface with tshark kept both descriptions, and `-F pcap` was refused. | Document the limit; libwiretap (GPL); read the blocks | Read the blocks, in about 130 lines. libpcap still reads classic pcap. |

The test kernel has no 802.1Q device, so VLAN frames have been tested only in files that Scapy wrote.
