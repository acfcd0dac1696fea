"""Gives the servers the firewalls of an ordinary fleet, in equal shares."""

from firewalls import load_firewall
from linux.network import SERVICE_PORT, Host

# What anti-DDoS scripts add.
_SYN_RULES = f"""
table inet syn_rules {{
  chain input {{
    type filter hook input priority filter
    ct state established,related accept
    ct state invalid drop
    tcp flags & (fin | syn | rst | ack) != syn ct state new drop
    tcp dport {SERVICE_PORT} tcp flags syn tcp option maxseg size < 536 drop
  }}
}}
"""
# All namespaces share one conntrack hash table, which is sized for one host. With the default timeouts of 60
# and 120 s, it would hold millions of entries, and drop new connections (journal/faults-at-peak.md).
_CONNTRACK_TIMEOUTS_S = {"syn_sent": 8, "syn_recv": 8, "time_wait": 2, "close": 2}
_MAX_DEFAULT_TIMEOUT_SERVER_COUNT = 4


def load_firewall_mix(servers: list[Host]) -> None:
    """Each firewall gets a contiguous quarter of `servers`, so each CPU of the round-robin gets all four."""
    for index, server in enumerate(servers):
        # The first server stands for a real host in the stage "one-server".
        if index > 0 and len(servers) > _MAX_DEFAULT_TIMEOUT_SERVER_COUNT:
            for state, timeout_s in _CONNTRACK_TIMEOUTS_S.items():
                server.namespace.set_sysctl(f"net.netfilter.nf_conntrack_tcp_timeout_{state}", timeout_s)
        match 4 * index // len(servers):
            case 0:
                load_firewall(server.namespace, "docker-ufw")
            case 1:
                load_firewall(server.namespace, "firewalld")
            case 2:
                server.namespace.run_command("nft", "--file", "-", standard_input=_SYN_RULES)
