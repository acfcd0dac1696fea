# A reboot of the router reset most sessions

- **Found by** a model review of the manual's limits.
- **Cause.** Linux draws the multipath hash's seed at each boot, and the example left a fixed one to the operator.
- **Fix.** configure-router derives a seed from `/etc/machine-id`, which needs no writable disk. It keeps a seed from sysctl.d.
  sync-server-groups runs that script before it restores the buckets, instead of after.
- **Limit.** A router that an older script has configured keeps its random seed, because a change would reset the sessions during the upgrade.
  Linux does not reveal that seed, so the first reboot after the upgrade still moves them. Before 6.11, Linux has no such setting.
- **Tests.** `test_sessions_survive_a_reboot_of_the_router` replaces an expected failure that stood for a reboot with two explicit seeds, which
  look like an operator's. Its case with Linux's own seed is an expected failure. `test_configure_router_keeps_a_seed_that_is_set_or_in_use` covers the upgrade.
