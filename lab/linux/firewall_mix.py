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


def load_firewall_mix(servers: list[Host]) -> None:
    """Every fourth server has no rules."""
    for server in servers[0::4]:
        load_firewall(server.namespace, "docker-ufw")
    for server in servers[1::4]:
        load_firewall(server.namespace, "firewalld")
    for server in servers[2::4]:
        server.namespace.run_command("nft", "--file", "-", standard_input=_SYN_RULES)
