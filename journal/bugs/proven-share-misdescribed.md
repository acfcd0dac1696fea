# The manual gave proven sources half of the replies

A model tester of the filter found that a flood from proven addresses got 99.6% of them.

**Cause.** The manual misdescribed a deliberate choice ([proven-sources.md](../proven-sources.md)): unproven sources keep half of an equal share, not half of the
budget. A second model, which wrote neither, confirmed that no promise is at stake. At ten times the cap it measured 9.1% of new clients' SYNs answered,
against 17.4% without priority.

At first only the sentence in docs/overload.md was changed. A later model review restored it and listed the known issue (F13), because a weaker
promise is no fix.

**Fix.** While proven and known sources send more than three SYNs for each completion, unproven ones keep half of the budget, under a cap and under CPU overload.
Players who do complete their handshakes may take more: a fixed half would give their replies to a random flood.

The figures are single runs of the model in tests/filter/reply_shares_test.cpp, in which every player is proven. The mixed flood is ten parts from players' addresses and one part random.

| Measure | Before | Half at any load | **Half below an equal share of 45%** |
|---|---|---|---|
| Unproven sources' part of the replies, 10 times the cap, mixed flood | 4.5% | 45 to 55% | 45 to 55% |
| Players within 3 s, 10 times the cap, mixed flood | 22.6% | 16.7% | 16.6% |
| The same, proven and random sources alternating | 27.2% | 19.8% | 19.8% |
| Players within 3 s, twice the cap, mixed flood | 96.6% | 90.0% | 96.6% |
| The same, alternating | 96.6% | 92.7% | 96.6% |

**Cost.** Under such a flood, returning players lose a quarter of their success, and do worse than the 21.0% of random shedding. New ones get ten times as many replies.

**Wrong guess:** that the half should apply at any load. Near twice the cap, equal shares and one retransmission let nearly everybody in.

**Tests.** `FloodFromProvenAddressesLeavesOthersHalfOfTheReplies`, and `test_proven_sources_get_at_most_half_of_the_replies` on a real filter.
