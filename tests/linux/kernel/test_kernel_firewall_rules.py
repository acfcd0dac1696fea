"""Which firewall rules keep a service on stock Linux. A needless finding costs the protection, and a missed
one lets a cookie bypass the rule."""

import pytest

from harness.waiting import wait_until
from support.kernel_host import INTERFACE, SERVICE_PORT

pytestmark = pytest.mark.root

SERVICE = f"192.0.2.1:{SERVICE_PORT}"
IPV6_SERVICE = f"[2001:db8::1]:{SERVICE_PORT}"
RANGE_SERVICE = "192.0.2.1:7000-7256"
# Each case adds a new rule for this service, and is judged once the server has reported that rule.
MARKER_SERVICE = "192.0.2.2:9"
ALL = {SERVICE, IPV6_SERVICE, RANGE_SERVICE}
BOTH_FAMILIES = {SERVICE, IPV6_SERVICE}
IPV4 = {SERVICE, RANGE_SERVICE}
SYN = "tcp flags & (fin|syn|rst|ack) == syn"


def make_table(rules, hook="input", declarations="", family="inet", chain_type="filter"):
    """Loopback stays open for the admin endpoint."""
    return (f"table {family} host {{ {declarations}\n"
            f"chain first {{ type {chain_type} hook {hook} priority 0\n"
            f"iifname lo accept; oifname lo accept\n{rules}\n}}\n}}")


NFTABLES_CASES = [
    (make_table(f"{SYN} drop"), ALL),
    (make_table(f"{SYN} counter"), set()),
    (make_table(f"{SYN} log"), set()),
    (make_table(f"{SYN} meta mark set 1"), ALL),
    (make_table(f"{SYN} drop", hook="output"), set()),
    (make_table(f"{SYN} drop", hook="forward"), set()),
    (make_table(f"{SYN} drop", hook="prerouting"), ALL),
    (make_table(f"{SYN} drop", hook=f"ingress device {INTERFACE}", family="netdev"), ALL),
    (make_table(f"{SYN} drop", family="ip6"), {IPV6_SERVICE}),
    (make_table(f"{SYN} drop", declarations="flags dormant"), set()),
    (make_table(f"ip saddr 198.18.0.0/16 {SYN} drop"), IPV4),
    (make_table(f"ip daddr 192.0.2.128/25 {SYN} drop"), set()),
    (make_table(f"ip daddr 192.0.2.0/25 {SYN} drop"), IPV4),
    (make_table(f"ip6 daddr 2001:db8::/64 {SYN} drop"), {IPV6_SERVICE}),
    (make_table(f"iifname lo {SYN} drop"), set()),
    (make_table(f'iifname "eth*" {SYN} drop'), ALL),
    (make_table(f"iif != {INTERFACE} {SYN} drop"), set()),
    (make_table(f"tcp dport 22 {SYN} limit rate over 5/second drop"), set()),
    (make_table(f"tcp dport != 22 {SYN} limit rate over 5/second drop"), ALL),
    (make_table(f"tcp dport 7100 {SYN} drop"), {RANGE_SERVICE}),
    (make_table(f"tcp dport > 7256 {SYN} drop"), set()),
    (make_table(f"tcp dport 7256-8000 {SYN} drop"), {RANGE_SERVICE}),
    (make_table(f"tcp sport 5 tcp dport 22 {SYN} drop"), set()),
    (make_table(f"tcp dport {{ 22, 25 }} {SYN} drop"), set()),
    (make_table(f"tcp dport {{ 22, {SERVICE_PORT} }} {SYN} drop"), BOTH_FAMILIES),
    (make_table(f"tcp dport {{ 22, 6000-6999, 7257-65535 }} {SYN} drop"), set()),
    (make_table(f"tcp dport {{ 22, 6000-7000 }} {SYN} drop"), {RANGE_SERVICE}),
    (make_table(f"tcp dport != {{ {SERVICE_PORT}, 7000-7256 }} {SYN} drop"), set()),
    (make_table(f"ip saddr @banned {SYN} drop", declarations="set banned { type ipv4_addr; }"), IPV4),
    (make_table(f"ip saddr . tcp dport {{ 198.18.0.1 . {SERVICE_PORT} }} {SYN} drop"), {SERVICE}),
    (make_table("tcp flags { syn, syn|ecn|cwr } drop"), ALL),
    (make_table("ip saddr . tcp flags { 198.18.0.1 . syn } drop"), IPV4),
    (make_table("tcp flags vmap { syn : drop, ack : accept }"), ALL),
    # Scans, which match neither first packet.
    (make_table("tcp flags & (fin|syn) == fin|syn drop; tcp flags & (fin|syn|rst|ack) == 0 drop"), set()),
    (make_table("tcp flags & (fin|syn|rst|ack) != syn ct state new drop"), ALL),
    (make_table("ct state established tcp flags ack accept"), set()),
    (make_table("ct state new limit rate over 100/second drop"), set()),
    (make_table("tcp option maxseg size 1-535 drop"), set()),
    (make_table("tcp option maxseg size 1-1000 drop"), ALL),
    (make_table("tcp flags syn tcp option maxseg size set 1400"), set()),
    (make_table(f"tcp dport {SERVICE_PORT} accept; {SYN} drop"), {RANGE_SERVICE}),
    (make_table(f"ip saddr 198.18.0.1 accept; {SYN} drop"), ALL),
    (make_table("jump other", declarations=f"chain other {{ {SYN} drop; }}"), ALL),
    (make_table("udp dport 53 jump other", declarations=f"chain other {{ {SYN} drop; }}"), set()),
    (make_table(f"jump other; {SYN} drop", declarations="chain other { accept; }"), set()),
    (make_table(f"jump other; {SYN} drop",
                declarations="chain other { ip saddr 198.18.0.1 return; accept; }"), IPV4),
    (make_table(f"jump zone; {SYN} drop", declarations="chain audit { counter; }; "
                "chain zone { ip saddr 198.18.0.1 goto audit; accept; }"), IPV4),
    (make_table(f"goto audit; {SYN} drop", declarations="chain audit { counter; }"), set()),
    (make_table("ct state vmap { established : accept, new : jump other }",
                declarations=f"chain other {{ {SYN} drop; }}"), ALL),
    (make_table("tcp dport vmap { 22 : jump other }", declarations=f"chain other {{ {SYN} drop; }}"), set()),
    (make_table(f"notrack; ct state untracked {SYN} drop", hook="prerouting"), ALL),
    (make_table("tcp dport 22 redirect to 2222", hook="prerouting", chain_type="nat"), set()),
    (make_table(f"fib daddr type local tcp dport {SERVICE_PORT} dnat ip to 198.18.9.1", hook="prerouting",
                chain_type="nat"), {SERVICE}),
]

IPTABLES_CASES = [
    (["-A INPUT -p tcp --syn -j DROP"], IPV4),
    (["-A INPUT -p tcp --syn"], set()),
    (["-A INPUT -p tcp --syn -j LOG"], set()),
    (["-A FORWARD -p tcp --syn -j DROP"], set()),
    (["-t raw -A PREROUTING -s 198.18.0.1 -p tcp --syn -j DROP"], IPV4),
    (["-A INPUT -d 192.0.2.128/25 -p tcp --syn -j DROP"], set()),
    (["-A INPUT -i lo -p tcp --syn -j DROP"], set()),
    (["-A INPUT -i eth+ -p tcp --syn -m connlimit --connlimit-above 3 -j REJECT"], IPV4),
    (["-A INPUT -p tcp --dport 22 --syn -j DROP"], set()),
    (["-A INPUT -p tcp --syn -m multiport --dports 22,25 -j DROP"], set()),
    (["-A INPUT -p tcp --syn -m multiport --dports 22,7200:7300 -j DROP"], {RANGE_SERVICE}),
    (["-A INPUT -p tcp ! --syn -m state --state NEW -j DROP"], IPV4),
    (["-A INPUT -p tcp ! --syn -m conntrack --ctstate ESTABLISHED -j ACCEPT"], set()),
    (["-A INPUT -p tcp --tcp-flags SYN,FIN SYN,FIN -j DROP"], set()),
    (["-A INPUT -p tcp -m tcpmss --mss 1:500 -j DROP"], set()),
    ([f"-A INPUT -p tcp --dport {SERVICE_PORT} -m comment --comment game -j ACCEPT",
      "-A INPUT -p tcp --syn -j DROP"], {RANGE_SERVICE}),
    (["-N other", "-A other -p tcp --syn -j DROP"], set()),
    (["-N other", "-A other -p tcp --syn -j DROP", "-A INPUT -j other"], IPV4),
    (["-A INPUT -p tcp -m u32 --u32 0>>22&0x3C@12>>16&0x3F=0x02 -j DROP"], IPV4),
    (["-A INPUT -p udp -m u32 --u32 28=0xffffffff -j DROP"], set()),
    (["-N audit", "-N zone", "-A zone -s 198.18.0.1 -g audit", "-A zone -j ACCEPT", "-A INPUT -j zone",
      "-A INPUT -p tcp --syn -j DROP"], IPV4),
    (["-t nat -N ports", "-t nat -A PREROUTING -m addrtype --dst-type LOCAL -j ports",
      f"-t nat -A ports ! -i bridge0 -p tcp --dport {SERVICE_PORT} -j DNAT --to 198.18.9.1"], {SERVICE}),
]


@pytest.fixture
def find_affected_services(host):
    """A function that returns the services for which the server reports a rule."""
    node = host.start_server("--service", RANGE_SERVICE, "--service", MARKER_SERVICE, wait_for_ready=False)
    marker_count = 0

    def find():
        nonlocal marker_count
        marker_count += 1
        # Of a service's findings only the first is reported, and tables are read in order of family and name.
        name = f"A{marker_count}_marker"
        host.server.run_command("nft", "-f", "-", standard_input=(
            f"table inet {name} {{ chain rules {{ type filter hook input priority 0; "
            f"ip daddr 192.0.2.2 tcp dport 9 {SYN} drop; }}; }}\n"))
        wait_until(lambda: name in " ".join(node.get_status()["problems"]), "the marker rule")
        problems = " ".join(node.get_status()["problems"])
        host.server.run_command("nft", f"delete table inet {name}")
        return {service for service in ALL
                if f"treats SYNs to {service} " in problems or f"NAT sends {service} " in problems}

    return find


@pytest.mark.slow
@pytest.mark.sanitized
def test_nftables_rules(host, find_affected_services):
    for ruleset, expected_services in NFTABLES_CASES:
        host.server.run_command("nft", "-f", "-", standard_input=f"flush ruleset\n{ruleset}\n")
        assert find_affected_services() == expected_services, ruleset


@pytest.mark.slow
@pytest.mark.sanitized
@pytest.mark.parametrize("program", ["iptables-nft", "iptables-legacy"])
def test_iptables_rules(host, find_affected_services, program):
    for commands, expected_services in IPTABLES_CASES:
        flushes = [f"-t {table} {action}" for table in ("filter", "raw", "nat") for action in ("-F", "-X")]
        for command in [*flushes, "-A INPUT -i lo -j ACCEPT", *commands]:
            host.server.run_command(program, "--wait", *command.split())
        assert find_affected_services() == expected_services, commands
