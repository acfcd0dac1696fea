# Beside SYNPROXY, banned clients were served, or all cookie clients hung

Model testers of host setups found three cases. A ban after the SYNPROXY rule was skipped with `rp_filter=1`, and with a NOTRACK rule for all
interfaces. With that rule and an accept for `lo`, nobody was served.

**Cause.** The program imitated SYNPROXY's second SYN with a packet at the ingress of `lo`, and inferred its verdict from conntrack. The real one
is already routed and tracked there, so neither `rp_filter` nor NOTRACK applies to it.

**Fix.** The egress program notes SYNPROXY's cookie, and the steering program acknowledges it. SYNPROXY sends its own second SYN. A program at the
ingress of `lo` recognizes that one, and has its verdict observed like the first one's, also without the process.

**Failed attempt.** Routing the imitation with `bpf_redirect_neigh` satisfied only `rp_filter`, and only while the process ran. No helper can give
a packet a conntrack entry.

**Cost.** Each packet on `lo` runs a program that reads one flag. After SYNPROXY's first answer, it also reads the headers.

**Test.** `test_ban_after_syn_proxy_holds` in tests/linux/kernel/test_kernel_netfilter.py.
