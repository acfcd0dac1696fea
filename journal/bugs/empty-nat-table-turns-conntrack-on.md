# An empty NAT table made the server turn conntrack on

A model tester of the core found it. On a host without conntrack, but with the empty `nat` table that `iptables -t nat -F` leaves, conntrack
reached 262,144 entries and all 64 clients timed out. Stock Linux had no entry.

**Cause.** The server added [`syntick_opening`](reversed-entry-changes-matches.md) for any NAT chain. Its `ct zone set` registers conntrack's hooks, and a NAT chain does not.

**Fix.** The table also needs another user of conntrack in its family:

| User | The table is added | It is deleted |
|---|---|---|
| A known expression of nftables or iptables-nft | with the rule | 5 s after the last such rule, or after the next start |
| Any other, such as iptables-legacy's | when the self-test's packet meets conntrack's hook without the table | 5 s after the use counts of iptables' conntrack modules fall to 0 |

Linux frees a deleted rule in the background, so the hook counts only 2 s after the table and the last known rule have gone.

The first version deleted the table at once. A model tester of the fix reloaded Docker's, firewalld's and ufw's rules, which are flushed first, and 2 to 37% of
the cookie connections got reversed entries. With the delay, none did.

| Other option | Why not (on paper) |
|---|---|
| Read iptables-legacy's rules | Only root can list the tables, and a request for a table creates it. |
| Delete the table periodically, and look for the hook | Connections in each gap would get reversed entries. |
| Read conntrack's own count of users in BPF | Its index in `net_generic` is a module's variable. Not tried. |

**Cost.** If only iptables-legacy uses conntrack, the table returns 2 to 3 s after `nft flush ruleset` or the deletion of nftables' last such
rule, instead of at once. Cookie connections in that time get reversed entries: 718 of a run's 1,315, against 21 of 1,309 before. So do those after a first rule that uses conntrack is added beside an
empty NAT chain while the process is down. Both are regressions, and less harmful than a lockout: no client failed. With iptables-legacy, each check reads up to 17 more files in sysfs for each family.

**Still open.** The table keeps conntrack on if the last rule goes while the process is down, until its start. It also does if the use counts
do not show the deletion, because the extensions are built in or another family or namespace uses them, and after an unknown user, such as a helper object.

**Tests.** tests/linux/kernel/test_kernel_conntrack_use.py. Those with `parametrize_trigger` or `xfail` are expected failures.
