"""The fleet commands on the example routing, with Linux's servers and clients."""

import contextlib
import re
import shutil
import socket
import struct
import time

import pytest

from linux.network import NODE_INTERFACE, SERVICE_ADDRESSES, SERVICE_PORT, SERVICES
from linux.sessions import Sessions
from support.filter_tier import FILTER_SYN_ACKS, FORWARDED_SEGMENTS, FilterTier, read_log
from support.fleet import parse_events
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.slow, pytest.mark.sanitized]

CONNECTION_RATE = 200
# Longer than `watch` takes to eject a filter that loses a port.
DECISION_TIME_S = 5
TCP_MD5SIG = 14


class Lab(FilterTier):
    def start_clients(self):
        super().start_clients(CONNECTION_RATE)
        wait_until(lambda: self.run_json("status", expected_code=None)["connection_rate"] > 10, "players")

    def start_watch(self, name="watch"):
        return self.enter_context(super().start_watch(name))

    def get_route_state(self):
        return self.run_json("status", expected_code=None)["nodes"][0]["route"]


@pytest.fixture
def lab(tmp_path, tmp_path_factory):
    with Lab() as lab:
        lab.start_fleet(tmp_path, tmp_path_factory.mktemp("f"))  # the path of a Unix socket must be short
        yield lab


def test_insert_verifies_its_effect_and_undoes_a_failure(lab):
    assert "Verified: handshakes cross every filter" in lab.run_text("insert")
    assert "Filters: filter1 is in the path.\n" in lab.run_text("status")
    assert "The router has no route to filter1. Drained." in lab.run_text("remove")

    addition_count = read_log(lab.launcher, "router-bird").count("> added")
    lab.start_clients()
    sessions = Sessions(lab.network.workstation.namespace, 2)
    with lab.drop_packets(FORWARDED_SEGMENTS):
        assert "what it forwards does not reach" in lab.run_text("insert", expected_code=1)
    assert read_log(lab.launcher, "router-bird").count("> added") == addition_count
    lab.set_inventory_keys(stable_flow_hash=True)
    for match, reason in [(FORWARDED_SEGMENTS, "what it forwards"), (FILTER_SYN_ACKS, "its SYN-ACKs")]:
        with lab.drop_packets(match):
            start_s = time.monotonic()
            output = lab.run_text("insert", expected_code=1)
            print(f"undone after {time.monotonic() - start_s:.2f} s: {output}")
        assert "The insertion failed, and was undone." in output and reason in output
        assert lab.router.count_filter_routes() == 0
    assert "Filters: filter1 is not in the path (removed).\n" in lab.run_text("status")

    assert "Verified: handshakes cross every filter" in lab.run_text("insert")
    assert "Players: getting in; the servers open" in lab.run_text("status")
    assert sessions.finish_sessions().errors == []
    with lab.drop_packets(FORWARDED_SEGMENTS):
        assert "Players: NOT getting in" in lab.run_text("status", expected_code=1)


@pytest.mark.parametrize("match", [FORWARDED_SEGMENTS, FILTER_SYN_ACKS], ids=["segments", "syn_acks"])
def test_two_watches_eject_a_broken_data_path_and_restore_it(lab, match):
    lab.start_clients()
    lab.run_text("insert")
    watches = [lab.start_watch(name) for name in ("first", "second")]
    sessions = Sessions(lab.network.workstation.namespace, 2)
    with lab.drop_packets(match):
        start_s = time.monotonic()
        lab.router.wait_for_filter_route(is_expected=False)
        print(f"ejected after {time.monotonic() - start_s:.2f} s")
        wait_until(lambda: any(watch.get_events("ejected") for watch in watches), "the ejection's event")
        watches[0].process.kill()
        assert lab.get_route_state() == "ejected"
    watches[1].wait_for_event("restored")
    assert lab.get_route_state() == "in_path"
    assert lab.router.count_servers() == [2, 2]
    assert sessions.finish_sessions().errors == []


def test_emergency_rotation_ejects_a_stale_filter_and_watch_restores_it(lab):
    fleet = lab.fleet
    source_path = shutil.copy(fleet.keyring_path, lab.directory / "filter-keyring.toml")
    lab.launcher.stop_process(fleet.filter.daemon)
    fleet.filter.keyring_path = source_path
    fleet.filter.start_daemon()
    fleet.filter.wait_until_ready()
    lab.start_clients()
    lab.run_text("insert")
    sessions = Sessions(lab.network.workstation.namespace, 2)

    events = parse_events(
        lab.run_text("keys", "rotate", "--emergency", "--timeout", 4, "--json", expected_code=1))
    assert [event["node"] for event in events if event["event"] == "ejected"] == ["filter1"]
    status = lab.run_json("status", expected_code=1)
    assert (status["nodes"][0]["route"], status["players"]) == ("ejected", "connecting")

    watch = lab.start_watch()
    assert "filter1: holds key" in lab.run_text("status", expected_code=1)
    shutil.copy(fleet.keyring_path, source_path)
    watch.wait_for_event("restored")
    assert lab.get_route_state() == "in_path"
    # An emergency rotation fails the handshakes in flight.
    assert [error for error in sessions.finish_sessions().errors if "slow_handshake" not in error] == []


def test_mss_above_a_servers_mtu_is_refused_before_anything_is_written(lab):
    keyring = lab.fleet.keyring_path.read_text()
    for command in (["rotate"], ["rotate", "--emergency"], ["stage"]):
        event = lab.run_json("keys", *command, "--mss", 1500, expected_code=1)
        assert event["event"] == "refused"
        names = {entry["node"] for entry in event["nodes"] if "MTU" in entry["reason"]}
        assert {"server1", "server2"} <= names
        assert lab.fleet.keyring_path.read_text() == keyring


def test_ack_flood_is_named_by_status_and_watch(lab):
    watch = lab.start_watch()
    with lab.run_flood("ack", 20_000):
        assert watch.wait_for_event("flood_started")["kind"] == "ack"
        assert f"Flood:   ACK flood on {SERVICES[0]}, " in lab.run_text("status")
    assert watch.wait_for_event("flood_ended")["peak_rate"] > 0


@pytest.mark.parametrize("changes_mac_address", [False, True])
def test_a_removed_filter_is_inserted_again(lab, changes_mac_address):
    router, host = lab.network.router, lab.network.filter
    router.set_sysctl("net.ipv6.neigh.filters.base_reachable_time_ms", 600_000)  # outlasts a slow run
    lab.run_text("insert")
    lab.router.run_route_command("remove", host.addresses[0])  # without the drain
    if changes_mac_address:
        mac_address = "02:00:00:00:02:77"
        host.namespace.run_ip(f"link set {NODE_INTERFACE} address {mac_address}")
        wait_until(lambda: mac_address in router.run_ip(f"neighbour show {host.addresses[0]}"),
                   "the router's IPv4 neighbour entry has the new MAC address")
    result = lab.run_json("insert", expected_code=None)
    assert result["inserted"], result


def test_insert_changes_no_route_while_the_router_would_move_sessions(lab):
    for family in ("ipv4", "ipv6"):
        lab.network.router.set_sysctl(name := f"net.{family}.fib_multipath_hash_policy", 1)
        for path in lab.directory.glob("blocked-filter-*"):  # an announcement alone would insert the filter
            path.unlink()
        assert not lab.run_json("insert", expected_code=1)["inserted"]
        lab.network.router.set_sysctl(name, 3)
    assert "> added" not in read_log(lab.launcher, "router-bird")
    assert lab.run_json("insert")["inserted"] and "> added" in read_log(lab.launcher, "router-bird")


def test_an_unready_server_blocks_an_insertion_only_while_it_is_routed(lab):
    server = lab.fleet.servers[0]
    lab.launcher.stop_process(server.daemon)
    server.arguments = (f"--service={SERVICE_ADDRESSES[0]}:81",)  # has no listener
    server.start_daemon()
    wait_until(lambda: ":81" in str(server.fetch_status().get("problems")), "the server is not ready")
    assert not lab.run_json("insert", expected_code=1)["safe"]
    lab.launcher.stop_process(server.bird)  # starts no drain
    lab.router.wait_for_server_count(1)
    assert lab.run_json("insert")["inserted"] and lab.run_json("status")["healthy"]


@pytest.mark.parametrize("has_router_state", [True, False])
def test_a_silent_server_blocks_only_while_it_is_routed(tmp_path, tmp_path_factory, has_router_state):
    with Lab() as lab:
        lab.start_fleet(tmp_path, tmp_path_factory.mktemp("f"), server_count=3)
        if not has_router_state:
            path = lab.fleet.inventory_path
            path.write_text(re.sub(r"(?m)^(eject|restore|route_status)_command = .*", "", path.read_text()))
        server = lab.fleet.servers[0]
        lab.launcher.stop_process(server.daemon)
        assert not lab.run_json("insert", expected_code=1)["safe"]
        lab.launcher.stop_process(server.bird)
        lab.router.wait_for_server_count(2)
        server.host.namespace.run_ip(f"link set {NODE_INTERFACE} down")
        assert lab.run_json("insert")["verified"]
        status = lab.run_json("status")
    assert status["verified"] and status["share_at_risk"] == 0, status["unverified_reason"]
    assert [warning["node"] for warning in status["warnings"]] == ["server1"]


def delay_route_queries(lab, delay_s):
    path = lab.fleet.inventory_path
    inventory, edit_count = re.subn(r"""(?m)^route_status_command = ['"]+""", rf"\g<0>sleep {delay_s}; ",
                                    path.read_text())
    assert edit_count == 1
    path.write_text(inventory)


def test_status_verifies_a_fleet_with_a_silent_server_after_a_slow_route_query(lab):
    lab.fleet.insert_filter()
    server = lab.fleet.servers[0]
    lab.launcher.stop_process(server.daemon)
    lab.launcher.stop_process(server.bird)
    lab.router.wait_for_server_count(1)
    server.host.namespace.run_ip(f"link set {NODE_INTERFACE} down")
    delay_route_queries(lab, 2)
    status = lab.run_json("status")
    assert status["verified"], status["unverified_reason"]


def test_status_puts_no_player_at_risk_for_a_filter_outside_the_path(lab):
    lab.fleet.insert_filter()
    lab.launcher.stop_process(lab.fleet.filter.daemon)
    assert lab.run_json("status", expected_code=1)["share_at_risk"] == 1
    lab.router.run_route_command("eject", lab.network.filter.addresses[0])
    status = lab.run_json("status", expected_code=1)
    assert (status["share_at_risk"], status["players"]) == (0, "connecting")
    assert [problem["node"] for problem in status["problems"]] == ["filter1"]


@pytest.mark.parametrize("removal", [None, "router", "filter"])
def test_watch_restores_a_rebooted_filter_unless_it_was_removed(tmp_path, tmp_path_factory, removal):
    with Lab() as lab:
        lab.start_fleet(tmp_path, tmp_path_factory.mktemp("f"), filter_arguments=("--standby-rate=100000",))
        node = lab.fleet.filter
        lab.fleet.insert_filter()
        watch = lab.start_watch()
        assert lab.run_json("status")["verified"]
        lab.launcher.stop_process(node.daemon)
        for family in ("-4", "-6"):  # as a reboot does
            node.host.namespace.run_command("ip", family, "route", "flush", "table", 100)
        lab.router.wait_for_filter_route(is_expected=False)
        # `remove` needs only one of the two.
        if removal == "router":
            lab.router.run_route_command("remove", node.host.addresses[0])
        elif removal == "filter":
            node.run_filter_command("withdraw")
        time.sleep(2)  # `watch` reads the routes once a second
        node.start_daemon()
        node.wait_until_ready()
        if removal:
            time.sleep(DECISION_TIME_S)
            assert lab.router.count_filter_routes() == 0
        else:
            watch.wait_for_event("restored")
            assert lab.run_json("status")["verified"] and lab.get_route_state() == "in_path"
        if removal == "filter":
            assert "filter1: is on standby but not in the path" in lab.run_text("status")


def test_watch_restores_a_filter_that_rebooted_before_its_start(lab):
    lab.fleet.insert_filter()
    for family in ("-4", "-6"):  # as a reboot does
        lab.fleet.filter.host.namespace.run_command("ip", family, "route", "flush", "table", 100)
    lab.router.wait_for_filter_route(is_expected=False)
    lab.start_watch().wait_for_event("restored")
    assert lab.router.count_filter_routes() > 0


def test_withdrawn_unready_servers_do_not_delay_a_restoration(tmp_path, tmp_path_factory):
    with Lab() as lab:
        lab.start_fleet(tmp_path, tmp_path_factory.mktemp("f"), server_count=3)
        lab.run_text("insert")
        for server in lab.fleet.servers[:2]:
            lab.launcher.stop_process(server.bird)
            lab.launcher.stop_process(server.daemon)
            server.arguments = (f"--service={SERVICE_ADDRESSES[0]}:81",)  # has no listener
            server.start_daemon()
            wait_until(lambda: ":81" in str(server.fetch_status().get("problems")), "the server is not ready")
        lab.router.wait_for_server_count(1)
        lab.router.run_route_command("eject", lab.network.filter.addresses[0])
        lab.start_watch().wait_for_event("restored")


def test_an_address_that_only_the_servers_have_yet_blames_no_filter(lab):
    service = f"192.0.2.2:{SERVICE_PORT}"
    lab.network.router.run_ip("route add 192.0.2.0/24 dev clients")  # as a default route would
    for server in lab.fleet.servers:
        lab.launcher.stop_process(server.daemon)
        server.host.namespace.run_ip("address add 192.0.2.2 dev lo")
        server.arguments = (f"--service={service}",)
        server.start_daemon()
        server.wait_until_ready()
    with lab.run_flood("syn", 20_000):
        wait_until(lambda: lab.run_json("status", expected_code=None)["floods"], "the flood")
        assert lab.run_json("insert")["inserted"]
        assert lab.run_json("insert")["inserted"]  # no probe of this process precedes the insertion
    assert lab.run_json("status", "--service", service)["healthy"] and lab.run_json("status")["healthy"]


def add_service(lab, *services, probe_ports=()):
    lab.set_inventory_keys(probe_ports=list(probe_ports))
    for node in lab.fleet.nodes:
        lab.launcher.stop_process(node.daemon)
        node.arguments = tuple(f"--service={service}" for service in services)
        node.start_daemon()
        node.wait_until_ready()
    lab.router.wait_for_server_count(len(lab.fleet.servers))


@pytest.mark.parametrize("is_idle", [False, True])
def test_an_address_that_is_not_routed_yet_blames_no_filter(lab, is_idle):
    lab.network.router.run_ip("route add 192.0.2.0/24 dev clients")  # as a default route would
    for server in lab.fleet.servers:
        server.host.namespace.run_ip("address add 192.0.2.2 dev lo")
    add_service(lab, f"192.0.2.2:{SERVICE_PORT}")
    lab.fleet.insert_filter()
    if not is_idle:
        lab.start_clients()
    status = lab.run_json("status", expected_code=None)
    assert status["healthy"], status["problems"]
    assert "192.0.2.2" in status["unverified_reason"] and lab.run_json("insert")["inserted"]


def open_listeners(lab, port, family=socket.AF_INET):
    listeners = []
    for server in lab.fleet.servers:
        with server.host.namespace.enter():
            listeners.append(lab.enter_context(socket.create_server(("", port), family=family, backlog=4096)))
    return listeners


def add_md5_key(listener):
    """A TCP-MD5 key for any peer makes a listener refuse cookies."""
    peer = struct.pack("H2x4s120x", socket.AF_INET, socket.inet_aton("198.18.200.1"))
    listener.setsockopt(socket.IPPROTO_TCP, TCP_MD5SIG, peer + struct.pack("2xH4x80s", 4, b"test"))


def add_input_rules(lab, rule):
    for server in lab.fleet.servers:
        lab.enter_context(lab.add_rule(server.host.namespace, "filter hook input", rule))


RANGE = f"{SERVICE_ADDRESSES[0]}:1000-2000"


@pytest.mark.parametrize("rule", ["tcp dport 1000-2000 reject with tcp reset", "tcp dport 1000 drop",
                                  "tcp dport 2000 drop", "tcp dport 2000 reject with tcp reset"])
def test_status_fails_if_the_firewall_closes_a_declared_port(lab, rule):
    for port in (1000, 2000):
        open_listeners(lab, port)
    add_service(lab, RANGE, probe_ports=(1000, 2000))
    assert lab.run_json("status")["verified"]
    add_input_rules(lab, rule)
    assert not lab.run_json("status", expected_code=None)["healthy"]


def test_status_fails_if_one_server_lacks_a_listener_of_a_port_range(lab):
    open_listeners(lab, 2000)
    open_listeners(lab, 1000)[0].close()
    add_service(lab, RANGE, probe_ports=(1000, 2000))
    problem, = lab.run_json("status", expected_code=1)["problems"]
    assert problem["node"] == "server1" and f"{SERVICE_ADDRESSES[0]}:1000" in problem["reason"]


def test_status_finds_a_missing_listener_after_a_slow_route_query(lab):
    open_listeners(lab, 2000)
    open_listeners(lab, 1000)[0].close()
    add_service(lab, RANGE, probe_ports=(1000, 2000))
    delay_route_queries(lab, 2)
    problem, = lab.run_json("status", expected_code=1)["problems"]
    assert problem["node"] == "server1" and f"{SERVICE_ADDRESSES[0]}:1000" in problem["reason"]


@pytest.mark.parametrize("has_first_listener", [False, True])
def test_a_port_range_without_probe_ports_is_neither_verified_nor_blamed(lab, has_first_listener):
    for port in (1000, 2000) if has_first_listener else (2000,):
        open_listeners(lab, port)
    add_service(lab, RANGE)
    add_input_rules(lab, "tcp dport 1000 drop")
    assert lab.run_json("insert")["inserted"]
    watch = lab.start_watch()
    status = lab.run_json("status")
    assert status["healthy"] and "probe_ports" in status["unverified_reason"]
    time.sleep(DECISION_TIME_S)
    assert not watch.get_events("ejected", "probes_failing")


@pytest.mark.parametrize("is_restarted", [False, True])
def test_watch_finds_a_declared_listener_that_refuses_only_cookies(lab, is_restarted):
    open_listeners(lab, 2000)
    first_listeners = open_listeners(lab, 1500)
    add_service(lab, RANGE, probe_ports=(1500, 2000))
    lab.fleet.insert_filter()
    if is_restarted:
        watch = lab.start_watch()
        for listener in first_listeners:
            listener.shutdown(socket.SHUT_RD)
        watch.wait_for_event("probes_failing", len(lab.fleet.servers))
        assert not watch.get_events("ejected")
    for listener in first_listeners:
        add_md5_key(listener)
        listener.listen(4096)
    if not is_restarted:
        watch = lab.start_watch()
    assert "no connection for its cookies" in watch.wait_for_event("ejected")["reason"]


def test_watch_ejects_no_filter_for_a_port_that_the_router_blocks(lab):
    for port in (1500, 2000):
        open_listeners(lab, port)
    add_service(lab, RANGE, probe_ports=(1500, 2000))
    lab.fleet.insert_filter()
    watch = lab.start_watch()
    assert lab.run_json("status")["verified"]
    with lab.drop_packets("tcp dport 2000"):
        watch.wait_for_event("probes_failing")
        time.sleep(DECISION_TIME_S)
    assert not watch.get_events("ejected")


def check_ejection(watch):
    wait_until(lambda: watch.get_events("ejected"), "the faulty filter's ejection", timeout_s=10)


def test_watch_finds_refused_cookies_while_another_service_is_dropped(lab):
    open_listeners(lab, 1000)
    listeners = open_listeners(lab, 2000)
    add_service(lab, f"{SERVICE_ADDRESSES[0]}:1000", f"{SERVICE_ADDRESSES[0]}:2000")
    lab.fleet.insert_filter()
    add_input_rules(lab, "tcp dport 1000 drop")
    watch = lab.start_watch()
    watch.wait_for_event("probes_failing", len(lab.fleet.servers))
    assert not watch.get_events("ejected")
    for listener in listeners:
        add_md5_key(listener)
    check_ejection(watch)


def test_watch_finds_refused_cookies_while_several_services_fail(lab):
    listeners = {port: open_listeners(lab, port) for port in [*range(1000, 1016), 2000]}
    add_service(lab, *(f"{SERVICE_ADDRESSES[0]}:{port}" for port in listeners))
    lab.fleet.insert_filter()
    add_input_rules(lab, "tcp dport 1000-1015 drop")
    watch = lab.start_watch()
    watch.wait_for_event("probes_failing", len(lab.fleet.servers))
    for listener in listeners[2000]:
        add_md5_key(listener)
    check_ejection(watch)


@pytest.mark.parametrize("rule", ["tcp dport 1000 drop",
                                  "tcp dport 1000 tcp flags & syn == 0 reject with tcp reset"])
def test_status_verifies_a_port_range_with_an_internal_first_port(lab, rule):
    for port in (1000, 2000):
        open_listeners(lab, port)
    add_service(lab, RANGE, probe_ports=(2000,))
    lab.fleet.insert_filter()
    lab.start_clients()
    add_input_rules(lab, rule)
    output = lab.run_text("status")
    assert "Players: getting in" in output and "\nOK: " in output, output


@pytest.mark.parametrize("probe_ports", [(), (2000,)], ids=["undeclared", "declared"])
def test_watch_blames_no_filter_for_an_internal_listener_of_a_port_range(lab, probe_ports):
    listeners = open_listeners(lab, 1000) + open_listeners(lab, 1500)
    open_listeners(lab, 2000)
    add_service(lab, RANGE, probe_ports=probe_ports)
    lab.fleet.insert_filter()
    for listener in listeners:
        add_md5_key(listener)
    watch = lab.start_watch()
    time.sleep(8)  # the documented maximum for an ejection
    assert not watch.get_events("ejected")


def test_the_declared_ports_of_an_ipv6_range_have_their_own_verdicts(lab):
    listeners = {port: open_listeners(lab, port, socket.AF_INET6) for port in (1000, 1500, 2000)}
    add_service(lab, f"[{SERVICE_ADDRESSES[1]}]:1000-2000", probe_ports=(1500, 2000))
    add_input_rules(lab, "tcp dport 1000 drop")
    lab.fleet.insert_filter()
    assert lab.run_json("status")["verified"]
    listeners[1500][0].close()
    problem, = lab.run_json("status", expected_code=1)["problems"]
    assert problem["node"] == "server1" and f"[{SERVICE_ADDRESSES[1]}]:1500" in problem["reason"]
    with lab.drop_packets(f"{FORWARDED_SEGMENTS} tcp dport 2000"):
        check_ejection(lab.start_watch())


def test_watch_finds_a_fault_on_a_port_that_has_failed_before(lab):
    for port in (1500, 2000):
        open_listeners(lab, port)
    add_service(lab, RANGE, probe_ports=(1500, 2000))
    lab.fleet.insert_filter()
    with contextlib.ExitStack() as stack:
        for server in lab.fleet.servers:
            stack.enter_context(lab.add_rule(server.host.namespace, "filter hook input",
                                             "tcp dport 1500 drop"))
        watch = lab.start_watch()
        watch.wait_for_event("probes_failing", len(lab.fleet.servers))
    assert not watch.get_events("ejected")
    with lab.drop_packets(f"{FORWARDED_SEGMENTS} tcp dport 1500"):
        check_ejection(watch)


def test_watch_finds_a_fault_that_starts_as_the_listener_of_a_port_range_moves(lab):
    first_listeners = open_listeners(lab, 1500)
    add_service(lab, RANGE, probe_ports=(1500, 2000))
    lab.fleet.insert_filter()
    watch = lab.start_watch()
    watch.wait_for_event("probes_failing", len(lab.fleet.servers))
    assert not watch.get_events("ejected")
    with lab.drop_packets(f"{FORWARDED_SEGMENTS} tcp dport 2000"):
        open_listeners(lab, 2000)
        for listener in first_listeners:
            listener.close()
        check_ejection(watch)


def test_status_fails_if_no_packet_reaches_the_sole_filter(lab):
    lab.start_clients()
    lab.fleet.insert_filter()
    with lab.drop_packets('oifname "filters"'):
        status = lab.run_json("status", expected_code=None)
        assert not status["healthy"] and status["problems"][0]["node"] == "filter1"
        check_ejection(lab.start_watch())


def test_status_does_not_verify_a_port_that_it_has_not_probed(lab):
    service = f"{SERVICE_ADDRESSES[0]}:81"
    for server in lab.fleet.servers:
        lab.launcher.stop_process(server.daemon)
        with server.host.namespace.enter():
            lab.enter_context(socket.create_server(("", 81)))
        server.arguments = (f"--service={service}",)
        server.start_daemon()
        server.wait_until_ready()
    status = lab.run_json("status", "--service", service)
    assert not status["verified"] and service in status["unverified_reason"]
