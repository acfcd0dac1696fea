"""An unsupported host admits no cookie, names the fix and recovers, and its supported neighbours work."""

import contextlib
import dataclasses
import functools
import json
import signal
from collections.abc import Callable

import pytest

from firewalls import BANNED_ADDRESSES
from support.daemons import write_config
from support.filter_tier import FilterTier
from support.host_features import (IP_TRANSPARENT, PROXY_PORT, move_server_to_bridge, set_bridge_netfilter,
                                   stack_interface)
from support.kernel_host import INTERFACE, SELF_TEST_ADDRESSES, SERVICE_PORT, SERVICES, check_echo
from support.linux_clients import run_clients
from support.processes import run_command, run_syntick
from support.routed_host import CLIENT_ADDRESSES, ONLY_IN_GUEST, SERVICE_ADDRESSES, STOCK, load_ruleset
from support.waiting import wait_until
from test_kernel_firewall import (MASQUERADE, REDIRECT, REDIRECT_PORT, STATEFUL, SYN, check_ban, connect,
                                  make_ban, make_chain, make_zone, match_sources, replace_ruleset,
                                  run_service, serve_clients, try_request)
from test_kernel_topologies import TUNNEL, add_vxlan_tunnel

pytestmark = pytest.mark.root

PORT = f"tcp dport {SERVICE_PORT}"
PROXY = f"{PORT} tproxy to :{PROXY_PORT}"
SYN_BAN = match_sources(BANNED_ADDRESSES, f"{SYN} drop")
INPUT_BAN = make_chain(SYN_BAN, priority=10)
CLIENT_ZONE = make_zone("ip saddr %s ct zone set 9; ip6 saddr %s" % CLIENT_ADDRESSES,
                        "ip daddr %s ct zone set 9; ip6 daddr %s" % CLIENT_ADDRESSES, "ct zone set 9")


def make_syn_proxy(match=f"iif {INTERFACE} {PORT}"):
    return (make_chain(f"{match} tcp flags syn notrack", "prerouting", -300) + make_chain(
        f"{match} ct state invalid,untracked synproxy mss 1440 wscale 7 timestamp sack-perm; "
        "ct state invalid drop"))


def move_server_to_macvlan(testbed, lower_device="port0", commands=()):
    stack_interface(testbed, *commands,
                    f"link add {INTERFACE} link {lower_device} address 02:00:00:00:00:99 up type macvlan")


def move_server_to_macvlan_on_bridge(testbed):
    move_server_to_macvlan(testbed, "bridge0", ["link add bridge0 up type bridge",
                                                "link set port0 master bridge0"])
    set_bridge_netfilter(testbed, 0)


def move_server_to_bond(testbed):
    stack_interface(testbed, f"link add {INTERFACE} up type bond mode active-backup",
                    f"link set port0 master {INTERFACE}")


def track_strictly(testbed):
    testbed.server.set_sysctl("net.netfilter.nf_conntrack_tcp_loose", 0)


@contextlib.contextmanager
def add_table(rules, testbed, family="inet"):
    load_ruleset(testbed.server, f"table {family} obstacle {{ {rules} }}")
    yield
    load_ruleset(testbed.server, f"delete table {family} obstacle")


@contextlib.contextmanager
def add_legacy_rules(rule, testbed):
    """`rule` follows the chain's name."""
    def run_action(action):
        for program in ("iptables-legacy", "ip6tables-legacy"):
            testbed.server.run_command(program, "--wait", action, "PREROUTING", *rule.split())

    run_action("-A")
    yield
    run_action("-D")


@contextlib.contextmanager
def call_iptables_on_all_bridges(testbed):
    set_bridge_netfilter(testbed, 1)
    for program, address in zip(("iptables-nft", "ip6tables-nft"), BANNED_ADDRESSES):
        rule = f"-A INPUT -s {address} -p tcp --syn -m physdev --physdev-in port0 -j DROP"
        testbed.server.run_command(program, *rule.split())
    yield
    set_bridge_netfilter(testbed, 0)


@contextlib.contextmanager
def call_iptables_on_one_bridge(testbed):
    command = f"link set {INTERFACE} type bridge nf_call_iptables {{0}} nf_call_ip6tables {{0}}"
    with add_table(INPUT_BAN, testbed):
        testbed.server.run_ip(command.format(1))
        yield
        testbed.server.run_ip(command.format(0))


@contextlib.contextmanager
def add_ipsec_policies(mode, testbed):
    """For one address, which is no client's."""
    for source, destination in zip(BANNED_ADDRESSES, SERVICE_ADDRESSES):
        selector = f"src {source} dst {destination}"
        testbed.server.run_ip(f"xfrm policy add {selector} dir in tmpl {selector} proto esp mode {mode}")
    yield
    testbed.server.run_ip("xfrm policy flush")


@dataclasses.dataclass
class Refusal:
    add_obstacle: Callable  # a context manager that takes the test bed; it also bans BANNED_ADDRESSES
    fix: str
    prepare_host: Callable = lambda testbed: None
    is_conditional: bool = False  # it spares the self-test, so only a client's packet reveals it
    marks: tuple = (pytest.mark.slow,)


def use_rules(rules, family="inet"):
    return functools.partial(add_table, rules, family=family)


def use_legacy_rule(rule):
    @contextlib.contextmanager
    def add_obstacle(testbed):
        with add_table(INPUT_BAN, testbed), add_legacy_rules(rule, testbed):
            yield

    return add_obstacle


PORT_BAN = use_rules(make_chain(SYN_BAN, "ingress device port0"))
BRIDGE_BAN = use_rules(make_chain(SYN_BAN), "bridge")
MOVE_CHAIN = f"move that chain to {INTERFACE}"
REFUSALS = {
    "bridge_chain": Refusal(BRIDGE_BAN, "move their rules to an IP family", move_server_to_bridge,
                            marks=(pytest.mark.guest,)),
    "chain_of_a_lower_bridge": Refusal(BRIDGE_BAN, "move their rules", move_server_to_macvlan_on_bridge),
    "br_netfilter": Refusal(call_iptables_on_all_bridges, "sysctl -w net.bridge.", move_server_to_bridge),
    "br_netfilter_of_one_bridge": Refusal(call_iptables_on_one_bridge, "nf_call_ip", move_server_to_bridge),
    "br_netfilter_of_a_lower_bridge": Refusal(call_iptables_on_all_bridges, "sysctl -w net.bridge.",
                                              move_server_to_macvlan_on_bridge, is_conditional=True),
    "ingress_of_a_bridge_port": Refusal(PORT_BAN, MOVE_CHAIN, move_server_to_bridge),
    "ingress_of_a_parent": Refusal(use_rules(make_chain(SYN_BAN, "ingress device port0"), "netdev"),
                                   MOVE_CHAIN, move_server_to_macvlan, marks=()),
    "ingress_two_devices_below": Refusal(PORT_BAN, MOVE_CHAIN, move_server_to_macvlan_on_bridge),
    "ingress_of_a_bond_member": Refusal(PORT_BAN, MOVE_CHAIN, move_server_to_bond, marks=ONLY_IN_GUEST),
    "tproxy": Refusal(use_rules(make_chain(PROXY, "prerouting", -150) + INPUT_BAN), "use REDIRECT"),
    "tproxy_for_some_clients": Refusal(
        use_rules(make_chain(f"tcp sport > 2000 {PROXY}", "prerouting", -150) + INPUT_BAN),
        "use REDIRECT", is_conditional=True, marks=()),
    "legacy_tproxy": Refusal(
        use_legacy_rule(f"-t mangle -p tcp --dport {SERVICE_PORT} -j TPROXY --on-port {PROXY_PORT}"),
        "use REDIRECT"),
    "zone": Refusal(use_rules(make_zone("", "", "ct zone set 5") + INPUT_BAN), "ct zone set",
                    marks=(pytest.mark.guest,)),
    "zone_for_some_clients": Refusal(use_rules(CLIENT_ZONE + REDIRECT + INPUT_BAN), "ct zone set",
                                     is_conditional=True),
    "legacy_zone": Refusal(use_legacy_rule(f"-t raw -p tcp --dport {SERVICE_PORT} -j CT --zone 5"),
                           "-j CT --zone"),
    "synproxy": Refusal(use_rules(make_syn_proxy() + INPUT_BAN), "SYNPROXY answers", track_strictly,
                        marks=(pytest.mark.guest,)),
    "synproxy_for_some_clients": Refusal(
        use_rules(make_syn_proxy(f"iif {INTERFACE} {PORT} tcp sport > 2000") + INPUT_BAN), "SYNPROXY answers",
        track_strictly, is_conditional=True),
    "ipsec_tunnel": Refusal(functools.partial(add_ipsec_policies, "tunnel"), "bypass policy"),
    "ipsec_transport": Refusal(functools.partial(add_ipsec_policies, "transport"), "bypass policy"),
    "allow_list": Refusal(use_rules(make_chain(f"{match_sources(CLIENT_ADDRESSES, 'accept')}; {PORT} drop",
                                               "prerouting", -300)), "accept that address", marks=()),
}
with_each_refusal = pytest.mark.parametrize(
    "refusal", [pytest.param(refusal, id=name, marks=refusal.marks) for name, refusal in REFUSALS.items()])


def start_applications(testbed, refusal):
    refusal.prepare_host(testbed)
    testbed.clients.add_addresses("clients", *BANNED_ADDRESSES)
    return [testbed.start_application(), testbed.start_application(port=REDIRECT_PORT),
            testbed.start_application(port=PROXY_PORT, options=[IP_TRANSPARENT])]


def send_requests(testbed, addresses):
    return run_clients(lambda service, _: try_request(testbed, service, addresses, timeout_s=0.5), 2)


def has_served_banned_client(applications):
    return any(address in BANNED_ADDRESSES
               for application in applications for address, _ in application.peers)


def wait_for_refusal(testbed, refusal):
    def is_refused():
        if refusal.is_conditional:
            send_requests(testbed, CLIENT_ADDRESSES)
        return testbed.get_problems().count(refusal.fix) == len(SERVICES)

    wait_until(is_refused, f"the fix {refusal.fix!r}")


@pytest.mark.parametrize("mode", ["always"])
@with_each_refusal
def test_unsupported_host_is_refused_until_its_repair(testbed, tmp_path, refusal):
    config_path = tmp_path / "server.toml"
    write_config(config_path, interface=INTERFACE, service=SERVICES, keyring=str(testbed.keyring_path))
    applications = start_applications(testbed, refusal)
    testbed.start_syntick()
    testbed.start_filter()
    testbed.insert_filter()
    with refusal.add_obstacle(testbed):
        assert "served" not in send_requests(testbed, BANNED_ADDRESSES)  # before the process has noticed
        wait_for_refusal(testbed, refusal)
        assert not testbed.node.is_ready()
        accepted_count = testbed.node.get_counters()["connections_accepted"]
        send_requests(testbed, CLIENT_ADDRESSES)
        testbed.remove_filter()
        assert not any(serve_clients(testbed, size=100))
        assert testbed.node.get_counters()["connections_accepted"] == accepted_count
        if not refusal.is_conditional:
            output = run_syntick("check", "--host", "--json", config_path, expected_code=1).stdout
            assert all(refusal.fix in service["problems"][0]
                       for service in json.loads(output)["host"]["services"])
        assert not has_served_banned_client(applications)
    testbed.node.wait_until_ready()
    assert all(serve_clients(testbed, size=100))


@pytest.mark.parametrize("mode", ["filter"])
@with_each_refusal
def test_ban_holds_on_a_host_that_becomes_unsupported_without_the_process(testbed, refusal):
    applications = start_applications(testbed, refusal)
    testbed.start_syntick()
    wait_until(lambda: testbed.request_echo(SERVICES[0]), "a cookie connection")
    testbed.node.stop(signal.SIGKILL)
    with refusal.add_obstacle(testbed):
        assert "served" not in send_requests(testbed, BANNED_ADDRESSES)
        assert not has_served_banned_client(applications)


@pytest.mark.parametrize("mode", ["auto"])
@pytest.mark.parametrize("name", [name for name, refusal in REFUSALS.items() if refusal.is_conditional])
def test_client_that_reveals_an_obstacle_without_a_flood_is_served(testbed, name):
    start_applications(testbed, REFUSALS[name])
    with REFUSALS[name].add_obstacle(testbed):
        testbed.start_syntick()
        assert not any(serve_clients(testbed, size=100))
        wait_for_refusal(testbed, REFUSALS[name])


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["auto"])
@pytest.mark.parametrize("name", ["zone_for_some_clients", "synproxy", "tproxy"])
def test_start_on_an_unsupported_host_ends_no_session(testbed, name):
    start_applications(testbed, REFUSALS[name])
    with REFUSALS[name].add_obstacle(testbed):
        sessions = [connect(testbed, service, timeout_s=30) for service in SERVICES]
        for session in sessions:
            check_echo(session)
        testbed.node = testbed.start_server(wait_for_ready=False)
        wait_until(testbed.is_attached, "the program")
        for session in sessions * 3:
            check_echo(session, 30_000)
        wait_until(lambda: testbed.get_problems().count(REFUSALS[name].fix) == len(SERVICES), "the refusal")


@pytest.mark.parametrize("mode", [STOCK, "auto"])
def test_session_of_syn_proxy_outlives_its_rule(testbed):
    """Linux goes on shifting its timestamps only while any rule of SYNPROXY remains."""
    start_applications(testbed, REFUSALS["synproxy"])
    replace_ruleset(testbed, make_syn_proxy("tcp dport 22").replace("; ct state invalid drop", ""))
    with REFUSALS["synproxy"].add_obstacle(testbed):
        sessions = [connect(testbed, service) for service in SERVICES]
        for session in sessions:
            check_echo(session)
    testbed.start_syntick()
    for session in sessions:
        check_echo(session, 30_000)


SOURCE_PROXY = "ip saddr 240.1.0.0/16 " + PROXY.replace("tproxy", "tproxy ip")
# Each would be an obstacle if the service's packets met it.
HARMLESS_TABLES = {
    "dormant_table": "flags dormant; " + make_chain(SOURCE_PROXY, "prerouting", -150),
    "tproxy_after_a_verdict_map": make_chain(f"fib daddr type vmap {{ local : accept }}; {SOURCE_PROXY}",
                                             "prerouting"),
    "tproxy_for_dropped_sources": (make_chain("ip saddr 240.1.0.0/16 drop", "prerouting", -300) +
                                   make_chain(SOURCE_PROXY, "prerouting", -150)),
    "zone_of_another_port": make_zone("tcp dport 22", "tcp sport 22", "ct zone set 9"),
    "synproxy_of_another_port": make_syn_proxy("tcp dport 22"),
    "ingress_of_another_device": make_chain(SYN_BAN, "ingress device lo"),
    "rule_against_a_completion_without_its_syn": make_chain(
        f"{SYN} ct mark set 7; " + match_sources(SELF_TEST_ADDRESSES, f"{PORT} ct mark != 7 drop"),
        priority=-9),
}


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("rules", HARMLESS_TABLES.values(), ids=HARMLESS_TABLES)
def test_rule_that_spares_the_service_leaves_the_server_ready(testbed, rules):
    testbed.clients.add_addresses("clients", *BANNED_ADDRESSES)
    application = testbed.start_application()
    replace_ruleset(testbed, STATEFUL)
    with add_table(rules, testbed):
        testbed.start_syntick()
        assert all(serve_clients(testbed, size=100))
        check_ban(testbed, application)
        assert testbed.get_problems() == ""


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("prepare_host", [
    move_server_to_bridge, pytest.param(move_server_to_macvlan_on_bridge, marks=pytest.mark.slow),
    pytest.param(move_server_to_bond, marks=ONLY_IN_GUEST)])
def test_rules_of_the_interface_hold_above_plain_lower_devices(testbed, prepare_host):
    """Docker's bridge has br_netfilter by its own option."""
    prepare_host(testbed)
    testbed.server.run_ip("link add docker0 up type bridge nf_call_iptables 1 nf_call_ip6tables 1")
    ruleset = make_chain(make_ban(), f"ingress device {INTERFACE}") + MASQUERADE
    with run_service(testbed, ruleset) as application:
        assert all(serve_clients(testbed))
        check_ban(testbed, application)


@pytest.mark.parametrize("mode", ["always"])
def test_bridge_with_br_netfilter_and_no_rule_is_supported(testbed):
    move_server_to_bridge(testbed, calls_iptables=1)
    with run_service(testbed):
        assert all(serve_clients(testbed)) and testbed.node.is_ready()


@pytest.mark.parametrize("mode", ["always"])
def test_chain_with_the_priority_of_nat_is_not_taken_for_nat(testbed):
    """A reversed conntrack entry would hide the client from the ban."""
    with run_service(testbed, STATEFUL + make_chain("counter", priority=100)):
        sessions = [connect(testbed, service) for service in SERVICES]
        for session in sessions:
            check_echo(session)
        ban = "ct original ip saddr %s drop; ct original ip6 saddr %s drop" % CLIENT_ADDRESSES
        with add_table(make_chain(ban, priority=-5), testbed):
            for session in sessions:
                session.settimeout(0.5)
                with pytest.raises(TimeoutError):
                    check_echo(session)


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["always"])
def test_ingress_chain_is_found_among_a_thousand_bridge_ports(testbed):
    move_server_to_bridge(testbed)
    testbed.server.run_ip(*(f"link add guest{index} master {INTERFACE} type veth peer peer{index}"
                            for index in range(1000)))
    with run_service(testbed):
        assert all(serve_clients(testbed, size=100))
        for device in ("guest0", "guest999"):
            with add_table(make_chain("counter", f"ingress device {device}"), testbed):
                wait_until(lambda: MOVE_CHAIN in testbed.get_problems(), "the refusal")
            testbed.node.wait_until_ready()


@pytest.mark.parametrize("mode", ["always"])
def test_ingress_chain_below_a_tunnel_is_harmless(testbed):
    add_vxlan_tunnel(testbed, f"dev {INTERFACE}")
    testbed.start_application()
    with add_table(make_chain(SYN_BAN, f"ingress device {INTERFACE}"), testbed):
        testbed.start_syntick(interface=TUNNEL)
        assert all(serve_clients(testbed, size=100))


@pytest.mark.slow
def test_status_names_the_fix_and_insert_refuses(tmp_path, tmp_path_factory):
    with FilterTier() as tier:
        tier.start_fleet(tmp_path, tmp_path_factory.mktemp("f"))
        server = tier.fleet.servers[0]
        zone = make_chain("iif != lo ct zone set 5", "prerouting", -300)
        load_ruleset(server.host.namespace, f"table inet obstacle {{ {zone} }}")
        wait_until(lambda: server.fetch_status()["problems"], "the refusal")
        for command in ("status", "insert"):
            result = run_command(*tier.make_command(command), expected_code=1)
            assert REFUSALS["zone"].fix in result.stdout + result.stderr
        load_ruleset(server.host.namespace, "delete table inet obstacle")
        wait_until(lambda: not server.fetch_status()["problems"], "the recovery")
        assert "\nVerified: " in tier.run_text("insert")
