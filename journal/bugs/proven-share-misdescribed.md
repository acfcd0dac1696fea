# The manual gave proven sources half of the replies

A model tester of the filter found that a flood from proven addresses got 99.6% of them.

**Cause.** The manual misdescribed a deliberate choice ([proven-sources.md](../proven-sources.md)): unproven sources keep half of an equal share, not half of the
budget. A second model, which wrote neither, confirmed that no promise is at stake. At ten times the cap it measured 9.1% of new clients' SYNs answered,
against 17.4% without priority.

**Open.** At first only the sentence in docs/transports.md was changed. A later model review restored it and listed the known issue, because a weaker
promise is no fix. No change of the shares was tried. The expected failure is `test_proven_sources_get_at_most_half_of_the_replies`.

**Test.** `FloodFromPlayersAddressesLeavesMostOfRandomSheddingsSuccess` in tests/filter/reply_shares_test.cpp has the behaviour.
