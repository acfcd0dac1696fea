"""Beside NAT, a cookie's ACK is untracked or has a temporary entry. Its connection keeps the SYN's entry."""

import itertools
import signal
import socket
import time

import pytest

from firewalls import BANNED_ADDRESSES
from harness.admin import parse_endpoint
from support.admission_suite import GREETING
from support.daemons import write_config
from support.foreign_programs import list_tcx_programs
from support.kernel_host import (INTERFACE, SELF_TEST_ADDRESSES, SERVICE_IPV4, SERVICE_IPV6, SERVICE_PORT,
                                 SERVICES, check_echo, receive_exactly)
from support.known_issues import BrokenPromiseError, check_promise
from support.linux_clients import has_cookie, run_clients
from support.processes import run_syntick
from support.release import get_released_syntick
from support.routed_host import CLIENT_ADDRESSES, SERVICE_ADDRESSES, load_ruleset
from support.waiting import TIMEOUT_S, wait_until
from test_kernel_firewall import (MASQUERADE, NOT_SYN, PORTS, REDIRECT, REDIRECT_PORT, STATEFUL,
                                  check_ban, connect, get_rule_counts, make_ban, make_chain, match_sources,
                                  replace_ruleset, run_service, serve_clients, try_request)

pytestmark = [pytest.mark.root, pytest.mark.slow]

SO_ORIGINAL_DST = 80
EMPTY_NAT = make_chain("accept", "postrouting", 100, "nat")
DROP_INVALID = make_chain("ct state invalid drop", priority=10)
DROP_REPLIES = make_chain(f"tcp dport {PORTS} ct direction reply drop", priority=-5)
BAN_WITHOUT_STATE = make_chain(make_ban())
BAN = BAN_WITHOUT_STATE + DROP_INVALID
NAT_RULE = "-t nat -A POSTROUTING -o unused0 -j MASQUERADE"
NOTRACK_TABLES = {"ip syntick_notrack", "ip6 syntick_notrack"}
ZONE_TABLES = {"ip syntick_opening", "ip6 syntick_opening"}


@pytest.fixture
def mode():
    return "always"


def make_entry_check(verdict, exemption="counter"):
    """Rules that pass no untracked packet, although they test no state."""
    return make_chain(f"{exemption}; ct direction {{ original, reply }} accept; tcp dport {PORTS} {verdict}")


def list_own_tables(testbed):
    lines = testbed.server.run_command("nft", "list", "tables").splitlines()
    return {line.removeprefix("table ") for line in lines if "syntick" in line}


def list_tracked_families(testbed):
    """Return the families in which a new connection gets a conntrack entry."""
    testbed.server.run_command("conntrack", "--flush")
    assert testbed.request_echo(SERVICE_IPV4) and testbed.request_echo(SERVICE_IPV6)
    entries = testbed.server.run_command("cat", "/proc/net/nf_conntrack")
    return {line.split()[0] for line in entries.splitlines()}


def run_iptables(testbed, program, arguments):
    testbed.server.run_command(program, "--wait", *arguments.split())


def check_original_destination(connection, service):
    address, port = parse_endpoint(service)
    if ":" in address:
        value = connection.getsockopt(socket.IPPROTO_IPV6, SO_ORIGINAL_DST, 28)
        assert socket.inet_ntop(socket.AF_INET6, value[8:24]) == address
    else:
        value = connection.getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16)
        assert socket.inet_ntoa(value[4:8]) == address
    assert int.from_bytes(value[2:4]) == port


@pytest.mark.parametrize("mode", ["always", "filter"])
@pytest.mark.parametrize("nat", ["", MASQUERADE, REDIRECT], ids=["plain", "masquerade", "redirect"])
@pytest.mark.parametrize("is_reloaded", [False, True], ids=["running", "reloaded_without_the_process"])
def test_original_destination_is_the_service(testbed, nat, is_reloaded):
    replace_ruleset(testbed, DROP_INVALID + nat)
    listener = testbed.create_listener(REDIRECT_PORT if nat == REDIRECT else SERVICE_PORT)
    listener.settimeout(TIMEOUT_S)
    testbed.start_syntick()
    for service in SERVICES:
        if is_reloaded:
            testbed.node.stop(signal.SIGKILL)
            replace_ruleset(testbed, DROP_INVALID + nat)
        testbed.connect(service)
        if is_reloaded:
            testbed.node = testbed.start_server()
        with listener.accept()[0] as connection:
            check_original_destination(connection, service)


@pytest.mark.guest
@pytest.mark.parametrize("ruleset", [
    MASQUERADE + DROP_REPLIES + BAN, REDIRECT + DROP_REPLIES + BAN,
    REDIRECT + BAN + make_chain(f"tcp dport {REDIRECT_PORT} ct status ! dnat drop", priority=-5),
    MASQUERADE + STATEFUL, *(MASQUERADE + make_entry_check(verdict) + make_chain(make_ban(), priority=5)
                             for verdict in ("drop", "reject with tcp reset")),
], ids=["direction", "redirected_direction", "status", "new_only", "entry_only", "entry_only_with_reset"])
def test_rules_that_refuse_one_method_serve_every_client(testbed, ruleset):
    with run_service(testbed, port=REDIRECT_PORT) as application:
        replace_ruleset(testbed, ruleset)
        cookie_flags = serve_clients(testbed)
        assert all(cookie_flags)
        check_ban(testbed, application)
        failure_count = testbed.node.get_counters()["steering"]["open_failed"]
        connection_count = get_rule_counts(testbed)["connections"]
        assert all(serve_clients(testbed)) and testbed.node.is_ready()
        assert testbed.node.get_counters()["steering"]["open_failed"] == failure_count
        assert get_rule_counts(testbed)["connections"] == connection_count + len(cookie_flags)


@pytest.mark.parametrize("verdict", ["drop", "reject with tcp reset"])
def test_client_reveals_that_the_rules_refuse_an_untracked_ack(testbed, verdict):
    """The self-test is exempt from them."""
    def read_greeting(service, _):
        assert receive_exactly(connect(testbed, service), len(GREETING)) == GREETING

    ruleset = MASQUERADE + make_entry_check(verdict, match_sources(SELF_TEST_ADDRESSES, "accept"))
    with run_service(testbed, ruleset, "greeting"):
        assert list_own_tables(testbed) == NOTRACK_TABLES
        run_clients(read_greeting)
        failure_count = testbed.node.get_counters()["steering"]["open_failed"]
        load_ruleset(testbed.server, "add table inet other")
        run_clients(read_greeting)
        assert testbed.node.get_counters()["steering"]["open_failed"] == failure_count > 0


@pytest.mark.parametrize("mode", ["auto", "always"])
@pytest.mark.parametrize("nat", [MASQUERADE, REDIRECT], ids=["masquerade", "redirect"])
def test_tracked_opening_works_if_the_raw_table_drops_foreign_packets_on_loopback(testbed, nat):
    raw = make_chain("iif lo ip saddr != 127.0.0.0/8 drop; iif lo ip6 saddr != ::1 drop", "prerouting", -300)
    replace_ruleset(testbed, nat + STATEFUL + raw)
    testbed.start_application(port=REDIRECT_PORT if nat == REDIRECT else SERVICE_PORT)
    testbed.start_syntick()
    testbed.check_issuer(serve_clients(testbed))
    assert testbed.node.is_ready() and testbed.node.get_counters()["steering"]["open_failed"] == 0


def test_server_is_not_ready_if_the_rules_refuse_both_methods(testbed):
    with run_service(testbed):
        replace_ruleset(testbed, MASQUERADE + DROP_REPLIES + STATEFUL)
        wait_until(lambda: testbed.get_problems().count("`ct state untracked`") == len(SERVICES))
        assert not any(serve_clients(testbed))


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="N12: the rules refuse both kinds of ACK")
@pytest.mark.parametrize("mode", ["filter"])
def test_filter_client_is_served_if_the_rules_refuse_both_methods(testbed):
    replace_ruleset(testbed, MASQUERADE + DROP_REPLIES + STATEFUL)
    testbed.start_application()
    testbed.start_syntick(may_be_unready=True)
    results = run_clients(lambda service, _: try_request(testbed, service, CLIENT_ADDRESSES, 3))
    check_promise(set(results) == {"served"}, results)


def test_allow_list_beside_rules_on_the_entry_leaves_cookies_on(testbed):
    rules = (f"ct status dnat accept; {match_sources(CLIENT_ADDRESSES, 'accept')}; "
             f"{match_sources(SELF_TEST_ADDRESSES, 'accept')}; tcp dport {SERVICE_PORT} drop")
    ruleset = make_chain(rules) + make_chain("ct direction reply accept", "forward") + MASQUERADE
    with run_service(testbed, ruleset):
        assert all(serve_clients(testbed))


def translate_clients(sources):
    rules = "; ".join(f"{protocol} saddr {client} snat {protocol} to {source}"
                      for protocol, client, source in zip(("ip", "ip6"), CLIENT_ADDRESSES, sources))
    return make_chain(rules, "input", 100, "nat")


@pytest.mark.parametrize("rules", ["", STATEFUL, STATEFUL + REDIRECT],
                         ids=["untracked", "tracked", "redirected"])
def test_translated_source_address_reaches_the_application(testbed, rules):
    sources = ("198.18.200.1", "2001:db8:200::1")
    port = REDIRECT_PORT if REDIRECT in rules else SERVICE_PORT
    with run_service(testbed, translate_clients(sources) + rules, port=port) as application:
        assert all(serve_clients(testbed))
        assert "zone=63993" not in testbed.server.run_command("conntrack", "-L", "-d", sources[0])
    assert {address for address, _ in application.peers} == set(sources)


@pytest.mark.parametrize("mode", ["stock", "auto"])
def test_client_that_is_translated_to_a_local_address_is_served_without_a_flood(testbed):
    replace_ruleset(testbed, translate_clients(SERVICE_ADDRESSES) + STATEFUL)
    application = testbed.start_application()
    testbed.start_syntick()
    serve_clients(testbed)
    assert {address for address, _ in application.peers} == set(SERVICE_ADDRESSES)


@pytest.mark.parametrize("accepts_local", [True, pytest.param(False, marks=pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="N27: the opening ACK has the translated address"))])
def test_cookie_client_that_is_translated_to_a_local_address_is_served(testbed, accepts_local):
    testbed.server.set_sysctl(f"net.ipv4.conf.{INTERFACE}.accept_local", int(accepts_local))
    with run_service(testbed, translate_clients(SERVICE_ADDRESSES) + STATEFUL):
        assert try_request(testbed, SERVICE_IPV6, CLIENT_ADDRESSES, TIMEOUT_S) == "served"
        result = try_request(testbed, SERVICE_IPV4, CLIENT_ADDRESSES, TIMEOUT_S if accepts_local else 3)
        check_promise(result == "served", result)


@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("nat", ["", MASQUERADE], ids=["plain", "nat"])
def test_ban_on_the_original_source_holds_after_the_syn(testbed, nat):
    """As a ban that is meant to cut off a client's open connections."""
    rules = "; ".join(f"{NOT_SYN} ct original {protocol} saddr {address} drop"
                      for protocol, address in zip(("ip", "ip6"), BANNED_ADDRESSES))
    with run_service(testbed, make_chain(rules) + nat):
        results = run_clients(lambda service, _: try_request(testbed, service, timeout_s=3), 2)
    assert set(results) == {"timeout"}


@pytest.mark.parametrize("mode", ["filter"])
def test_rule_that_rejects_the_completion_resets_its_client(testbed):
    rules = match_sources(BANNED_ADDRESSES, f"{NOT_SYN} reject with tcp reset")
    with run_service(testbed, make_chain(rules) + MASQUERADE) as application:
        check_ban(testbed, application, "refused")


@pytest.mark.guest
@pytest.mark.parametrize("nat", [MASQUERADE, REDIRECT], ids=["masquerade", "redirect"])
def test_idle_connection_has_only_the_established_entry_of_its_syn(testbed, nat):
    def list_entries():
        lines = testbed.server.run_command("cat", "/proc/net/nf_conntrack").splitlines()
        return [line for line in lines if f"sport={port} " in line or f"dport={port} " in line]

    port = 20000
    with run_service(testbed, nat + DROP_INVALID, port=REDIRECT_PORT):
        for service in SERVICES:
            connect(testbed, service, port)
        wait_until(lambda: testbed.node.get_counters()["connections_accepted"] == len(SERVICES))
        wait_until(lambda: len(list_entries()) == len(SERVICES))
        for entry in list_entries():
            assert "ESTABLISHED" in entry and "zone=63993" not in entry
            assert entry.index(f"sport={port} ") < entry.index(f"dport={port} ")


@pytest.mark.guest
def test_empty_nat_tables_turn_no_conntrack_on(testbed):
    for program in ("iptables-legacy", "ip6tables-legacy"):
        run_iptables(testbed, program, "-t nat -F")
    with run_service(testbed, EMPTY_NAT + make_chain("udp dport 53 notrack", "prerouting", -300)):
        assert list_tracked_families(testbed) == set()


def test_rule_for_one_family_turns_no_conntrack_on_in_the_other(testbed):
    with run_service(testbed, make_chain("oifname unused0 snat ip to 198.18.9.1", "postrouting", 100, "nat")):
        assert list_own_tables(testbed) == {"ip syntick_notrack"}
        assert list_tracked_families(testbed) == {"ipv4"}


@pytest.mark.parametrize("is_down", [False, True], ids=["running", "without_the_process"])
@pytest.mark.parametrize("is_legacy", [False, True], ids=["nftables", "legacy"])
def test_conntrack_ends_with_the_last_rule(testbed, is_legacy, is_down):
    def has_conntrack():
        testbed.server.run_command("conntrack", "--flush")
        run_clients(testbed.request_echo, 1)
        return bool(testbed.server.run_command("cat", "/proc/net/nf_conntrack"))

    programs = ("iptables-legacy", "ip6tables-legacy") * is_legacy
    for program in programs:
        run_iptables(testbed, program, NAT_RULE)
    with run_service(testbed, "" if is_legacy else MASQUERADE):
        assert has_conntrack()
        if is_down:
            testbed.node.stop()
        for program in programs:
            run_iptables(testbed, program, "-t nat -F")
        load_ruleset(testbed.server, "flush table inet host")
        wait_until(lambda: not has_conntrack())


@pytest.mark.parametrize("is_down", [False, True], ids=["running", "restarted"])
@pytest.mark.parametrize("ruleset", [REDIRECT, EMPTY_NAT + DROP_INVALID], ids=["redirect", "state"])
def test_conntrack_ends_with_the_last_rule_that_needs_a_tracked_ack(testbed, ruleset, is_down):
    with run_service(testbed, ruleset, port=REDIRECT_PORT):
        assert list_own_tables(testbed) >= ZONE_TABLES
        assert all(serve_clients(testbed))
        if is_down:
            testbed.node.stop()
        load_ruleset(testbed.server, "flush table inet host")
        if is_down:
            testbed.start_syntick()
        wait_until(lambda: not list_own_tables(testbed) & ZONE_TABLES)
        wait_until(lambda: list_tracked_families(testbed) == set())


def test_conntrack_ends_with_the_last_rule_beside_a_legacy_filter_table(testbed):
    def change_rules(*rules):
        for program, rule in itertools.product(("iptables-legacy", "ip6tables-legacy"), rules):
            run_iptables(testbed, program, rule)

    rules = (NAT_RULE, "-A INPUT -m conntrack --ctstate INVALID -j DROP")
    change_rules(*rules)
    with run_service(testbed):
        assert list_own_tables(testbed) >= ZONE_TABLES
        change_rules("-t nat -F", "-t filter -F")
        wait_until(lambda: not list_tracked_families(testbed), "conntrack to end")
        change_rules(*rules)
        wait_until(lambda: list_own_tables(testbed) >= ZONE_TABLES, "the tracked method")
        assert all(serve_clients(testbed))


def test_flushed_table_returns_at_once_beside_a_legacy_rule(testbed):
    for program in ("iptables-legacy", "ip6tables-legacy"):
        run_iptables(testbed, program, NAT_RULE)
    listener = testbed.create_listener()
    listener.settimeout(TIMEOUT_S)
    testbed.start_syntick()
    for service in SERVICES:
        load_ruleset(testbed.server, "flush ruleset")
        testbed.connect(service)
        with listener.accept()[0] as connection:
            check_original_destination(connection, service)


@pytest.mark.parametrize("ruleset, tables", [(BAN_WITHOUT_STATE, NOTRACK_TABLES), (STATEFUL, ZONE_TABLES)],
                         ids=["untracked", "tracked"])
@pytest.mark.guest
def test_connection_counts_once_while_the_servers_chain_has_no_rule(testbed, ruleset, tables):
    """Each new chain is in that state until its transaction is committed."""
    with run_service(testbed, ruleset + MASQUERADE):
        assert list_own_tables(testbed) >= tables
        testbed.node.process.send_signal(signal.SIGSTOP)
        load_ruleset(testbed.server, "; ".join(f"flush table {table}" for table in tables))
        clients = [connect(testbed, service) for service in SERVICES]
        testbed.node.process.send_signal(signal.SIGCONT)
        for client in clients:
            check_echo(client)
        assert get_rule_counts(testbed) == {"connections": len(clients), "strays": 0}


def test_table_outlasts_a_reload_that_deletes_the_rules_first(testbed):
    def get_table_handle():
        command = ("nft", "--handle", "list", "table", "ip", "syntick_notrack")
        return testbed.server.run_command(*command).splitlines()[0]

    with run_service(testbed, MASQUERADE):
        handle = get_table_handle()
        load_ruleset(testbed.server, "flush table inet host")
        time.sleep(1)
        load_ruleset(testbed.server, f"table inet reloaded {{ {MASQUERADE} }}")
        time.sleep(5.5)  # the server deletes a needless table after 5 s
        assert get_table_handle() == handle


def test_tables_exist_only_beside_nat_and_a_server(testbed):
    with run_service(testbed, REDIRECT, port=REDIRECT_PORT):
        load_ruleset(testbed.server, f"flush ruleset; table inet host {{ {MASQUERADE} }}")
        wait_until(lambda: list_own_tables(testbed) >= NOTRACK_TABLES)
        saved_ruleset = testbed.server.run_command("nft", "list", "ruleset")
        load_ruleset(testbed.server, "flush ruleset\n" + saved_ruleset)
        assert all(serve_clients(testbed))
        load_ruleset(testbed.server, "flush table ip syntick_notrack; flush table ip6 syntick_notrack")
        assert all(serve_clients(testbed))
        load_ruleset(testbed.server, "delete table inet host")
        wait_until(lambda: not list_own_tables(testbed))
        replace_ruleset(testbed, MASQUERADE)
        wait_until(lambda: list_own_tables(testbed) == NOTRACK_TABLES)
        run_syntick("server", "detach", "--force", "--interface", INTERFACE)
        testbed.node.process.wait(TIMEOUT_S)
        assert not list_own_tables(testbed)


@pytest.mark.parametrize("mode", ["stock"])
@pytest.mark.parametrize("nat", [MASQUERADE, REDIRECT], ids=["masquerade", "redirect"])
def test_host_check_leaves_no_table(testbed, tmp_path, nat):
    path = tmp_path / "server.toml"
    write_config(path, interface=INTERFACE, service=SERVICES, keyring=str(testbed.keyring_path))
    with run_service(testbed, nat + STATEFUL, port=REDIRECT_PORT):
        assert run_syntick("check", "--host", path).stdout.count("can be protected") == len(SERVICES)
        wait_until(lambda: not list_own_tables(testbed))


@pytest.mark.parametrize("nat", [MASQUERADE, REDIRECT], ids=["masquerade", "redirect"])
def test_upgrade_and_rollback_keep_sessions_and_entries(testbed, nat):
    def open_sessions():
        for service in SERVICES:
            client = testbed.connect(service)
            sessions.append((client, testbed.enter_context(listener.accept()[0])))
            check_original_destination(sessions[-1][1], service)
        for client, connection in sessions:
            for sender, receiver in ((client, connection), (connection, client)):
                sender.sendall(GREETING)
                assert receive_exactly(receiver, len(GREETING)) == GREETING

    replace_ruleset(testbed, nat + make_chain(make_ban()))
    listener = testbed.create_listener(REDIRECT_PORT if nat == REDIRECT else SERVICE_PORT)
    listener.settimeout(TIMEOUT_S)
    sessions = []
    for is_released in (True, False, True):
        node = testbed.start_server(**{"program": get_released_syntick()} if is_released else {})
        open_sessions()
        assert node.get_counters()["connections_accepted"] == len(SERVICES)
        if not is_released:
            assert list_tcx_programs(testbed.server, "lo") == []
            wait_until(lambda: nat == REDIRECT or list_own_tables(testbed) == NOTRACK_TABLES)
        node.stop()


@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("service", SERVICES)
def test_upgrade_keeps_a_session_whose_entry_is_reversed_and_whose_port_clashes(testbed, service):
    second_service = f"{service.rpartition(':')[0]}:80"
    redirect = f"tcp dport {{ {SERVICE_PORT}, 80 }} redirect to :{REDIRECT_PORT}"
    replace_ruleset(testbed, make_chain(redirect, "prerouting", -100, "nat") + DROP_INVALID)
    testbed.start_application(port=REDIRECT_PORT)
    node = testbed.start_server(f"--service={second_service}", program=get_released_syntick())
    testbed.start_filter(arguments=[f"--service={second_service}"])
    testbed.insert_filter()
    node.stop(signal.SIGKILL)
    load_ruleset(testbed.server, "delete table ip syntick_opening; delete table ip6 syntick_opening")
    sessions, is_cookie = [], False
    while not is_cookie:  # the filter passes SYNs while a busy machine delays its heartbeat
        port = 20000 + len(sessions)
        for destination in (service, second_service):
            sessions.append(testbed.connect(destination, port))
            is_cookie = has_cookie(sessions[-1])
            check_echo(sessions[-1])
    testbed.start_server(f"--service={second_service}")
    for session in sessions:
        check_echo(session)
