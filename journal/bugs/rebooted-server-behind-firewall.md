# A rebooted server behind a strict firewall resets nobody (open)

- **Found by** a model tester that checked a record of clients' requests against the promises.
- **Symptom:** a filter answers the clients of a server that is down, `keys rotate --emergency` runs, and the server boots. 34 of its 34 clients
  got no reply in 40 s. Without the firewall all were reset, and without the rotation all were served. The server's lost sessions hang too.
- **Cause:** the server [resets a revoked cookie itself](revoked-cookie-behind-firewall.md) only if it has had the key. Any other dead segment goes to Linux,
  and this firewall drops an ACK that has no conntrack entry.
- **Test:** `test_revoked_cookie_is_reset_by_a_server_that_never_had_its_key` is an expected failure.

## Stock Linux does the same

Each cell lists which of four IPv4 senders got an RST within 12 s, in one run: a lost **session**, a lost **handshake** with a request, a **stray** ACK, and a stray ACK
from a **banned** source. Stock Linux had lost the handshake's half-open socket, and syntick lacked its key.

| Firewall | Stock Linux | syntick | Attempt |
|---|---|---|---|
| ufw, firewalld, Shorewall, or `ct state invalid drop` and an open port | all but banned | all but banned | all |
| The last, with `nf_conntrack_tcp_loose=0` | none | none | all |
| The last, with the port open only for SYNs | none | none | all |

## Attempt

The process sent its own RST (`Stage::kRefuse`) for every `dead_session`. The test then passed, but the firewall no longer decided: a banned source got an RST
behind all six rulesets, and a stray ACK behind the two strict ones. It was discarded.

No rule on the server can do better. Without the key, the cookie is a random number, and a lost session has left no state. A scanner can send the same
segments, retransmissions included, so whatever resets these clients also answers it.

| Option, not built | Why not |
|---|---|
| Reset only if the rules accept a reconstructed SYN | It spares banned sources, but still answers a stray ACK, which would also use up the rules' limits for SYNs. |
| Store the slot keys on disk | The server may have been down before it got the handshake's key, and a host would come back with [leaked keys](../server-reboot.md). |
| Deliver the revoked key in the new keyring, only to recognize cookies | It could fix the handshakes, though not the sessions. It changes the keyring's format, and publishes the leaked secret again to nodes that must never accept it. |
