# The tunnel between servers

**Problem.** A [moved segment](session-directory.md) must reach its owner through any network, with every process dead, and nobody without the keyring
may have a packet unwrapped.

## Encapsulation

The prototype compared UDP with rewriting the destination address. Rewriting needs no room, but lost IPv4 "packet too big" (274 of 4,000 sessions
hung) and sends foreign source addresses. So it is UDP, at 40 bytes, or 60 over IPv6.

The prototype returned each packet to the frame's sender. The product routes it with `bpf_redirect_neigh`, which also serves a separate network
between the servers, and resolves neighbours without the process. That helper selects the family by the packet's protocol field, which only the
encapsulation flags change, and those flags survive a veth and make the receiver's helpers refuse the packet (the prototype's forwarded completions
took 1.7 s). So only aggregates get the flags, and a single segment changes family with `bpf_skb_change_proto`.

## An MTU of 1,500

The prototype hung 344 of 4,000 sessions there.

| Option | Result |
|---|---|
| Require an MTU of 1,540 | Worked in the prototype, but is not an ordinary network. |
| Announce an MSS of 1,420 | Worked in the prototype. It costs every session 3%, and misses those that opened before `peer` was set. |
| Send the client "packet too big" | Not built. Many paths drop it. |
| Fragment the outer packet | tc runs before reassembly. |
| **Split the TCP segment** | Chosen. Only a moved session's full segments pay. |

Linux resegments an aggregate if its `gso_size` falls, which `bpf_skb_adjust_room` does when it adds room. The first version could take off only the
tunnel's overhead, and a test with an MTU of 1,400 hung. Adding room and removing it again with `BPF_F_ADJ_ROOM_FIXED_GSO` takes off any amount.

A single segment is cloned once, and each copy is cut to its part. Checksums change by differences, so a corrupted segment yields two invalid ones, and
a checksum that is left for a device stays right. The second part goes through the backlog, and may fall behind the next segment of a batch.

The path's MTU comes from the feeds' sockets, whose first message is padded to draw the ICMP error. Reading it once was wrong: a node learns it by
*sending* its hello, which may be after it has read the peer's.

## The tag

GSO copies one tunnel header to every segment, so the tag covers only the tuple and the kind. A captured one allows what forging that tuple to the owner does.

The plan was to derive the tag's key from each base key. Then a forwarder with a dead process would stop at the end of a rotation, and the tag would
need the receiver's identity. Instead each server makes a random key, keeps it in its BPF map, and sends it in its hello. It changes when the base key that
could have read it is retired, and the old one stays until every unexpired peer has been complete for 10 s. So while some process is down, a former holder
of the keyring who has read a feed can still have packets unwrapped; that lets them bypass the filters, and open no connection without a cookie.

The hello also names the publisher's address. With one key for the whole fleet, TLS alone would let someone on the path pass off one server's feed as another's.
