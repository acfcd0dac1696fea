# The first expiry is final, and an unwritable record makes a node unready

## A clock that passes the expiry

Release 0.3 suspended a key whose expiry a clock had passed by a large step, and revived it when the clock came back. It could not tell a brief step
forward from a clock that was behind, was corrected and fell behind again: both give the same readings. So an expired key could return (K3).

| Option | Wrong clock forward | Wrong clock backward |
|---|---|---|
| Suspend, with three more clock variables | Keeps the key | Revives an expired key, for anyone who has it |
| **Drop at the first reading past the expiry** | That node refuses the old key's cookies for the rest of one window | Safe |

Both clocks are outside the allowed skew, where P1 promises nothing, so the safe side wins. The simulation's checker lost its exception for
ambiguous clocks, and now requires every expiry that a node has shown to be final.

## The record

Without its record, a rebooted node with a clock or source that has gone back cannot know that a key has ended (K4). That needs two losses, and stays a limit.
A failed write only caused a warning, so the first loss could last for months.

| Option | Verdict |
|---|---|
| Refuse a keyring that cannot be recorded | A full disk would block an emergency rotation. |
| Unready after any failed write | Each restart rewrites the times in the record, so a full disk would withdraw a server whose record is right. |
| **Unready while a failed write leaves other keys in the record** | The node still uses the new keyring. A rotation withdraws every server whose disk is full. |

A write that merely stalls is not a failure.

## Limits that stay

| Row | Why no node can do better |
|---|---|
| K6 | The expiry is one wall-clock time for clocks that differ by the skew, so the window is `validity_s` plus up to the skew. |
| K9 | Before `retire`, some node may still issue with the old key. An alert now reports a previous key that lasts 10 minutes. |
| K12, K15 | A revoked cookie looks like an attacker's, and a cookie of a key that has not arrived looks like a lost session. |
| K14 | The firewall drops the ACK before TCP can reset it, as on stock Linux. |
