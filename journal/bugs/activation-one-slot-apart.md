# Nodes activated a key one slot apart

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** `activate` ran 1 s before a slot's end, with clocks 4 s apart. In the next slot `remove`, `insert` and a filter's failure hung 49, 49 and 48
  clients behind a NAT that repeated their SYN. With `activate` 6 s before the end, none hung.
- **Cause:** a node activated at the end of the slot in which it read the keyring. If the delivery spanned a slot's end,
  a filter and a server issued different cookies for a whole slot.
- **Fix:** `activate` writes the previous key's last slot into the keyring: the one that the fleet's latest clock is in 2 s later. It is a TOML comment,
  because earlier releases refuse an unknown key. Without that line, a node behaves as before. The lab's scenarios delete it, so that cookies of both keys
  still cross in them.
- **Cost:** a rotation takes up to 7 s longer.
- **Left:** a node that gets the keyring after that slot differs from the others until its own slot ends. Nodes exchange no
  messages, so the others cannot wait for it. [Activating at once was worse](late-activation-changes-key-in-slot.md).
- **Test:** `KeyringState.ActivatesWhenTheNamedSlotEndsOrElseThePresentOne`.
- **Expected failure:** `test_loss_of_a_filter_that_reads_an_activation_one_slot_later`.

## A second attempt (F2)

| Option | Why it was not built |
|---|---|
| `stage` names the activation's slot, so that no second delivery is needed | A node that misses `stage` would then refuse the others' cookies. That fails every client, instead of those behind a NAT that repeat a SYN during a route change. |
| `activate` names a later slot | Each slot of margin lengthens a rotation by 70 s, and a node that is cut off still differs. |
| A server issues with the key that the filter's completions have | The filter's key may be retired, as in the second expected failure. A server would then issue cookies that no peer accepts. |
| A node issues nothing while its source is unreachable | An outage of the source would end the protection. |

Nodes that exchange no message cannot agree on a change that one of them has not received, so the row stays open.
