"""The routing examples keep sessions when other programs, or faults, change routes, rules and addresses."""

import collections
import contextlib
import os
import runpy
import select
import signal
import socket
import time
import types
from concurrent.futures import ThreadPoolExecutor

import pytest
from scapy.layers.inet import IP
from scapy.layers.inet6 import IPv6

from harness.admin import DEFAULT_ADMIN_PORT, parse_endpoint
from harness.daemons import make_daemon_command
from harness.errors import LabError
from harness.launcher import Launcher
from harness.waiting import TIMEOUT_S, wait_until
from linux.fleet import SERVICE_ROUTE, Node
from linux.network import (NODE_INTERFACE, SERVICE_ADDRESSES, SERVICE_PORT, SERVICES, WORKSTATION_ADDRESSES,
                           Network)
from linux.router import EXAMPLE_DIRECTORY, SYNC_SERVER_GROUPS, Router
from support.echo_fleet import (EchoFleet, flap_carrier, get_bucket_gateways, read_log, run_in_namespace,
                                write_services)
from support.kernel_host import get_family, open_connection
from support.known_issues import BrokenPromiseError, check_promise, parametrize_trigger
from support.linux_clients import ClientStream
from support.processes import SYNTICK

pytestmark = [pytest.mark.root, pytest.mark.slow]

GRACE_PERIOD_S = 20  # in which a new sync-server-groups removes no server
OUTAGE_DURATION_S = 15
TCP_SAVE_SYN, TCP_SAVED_SYN = 27, 28


@pytest.fixture
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("r")  # the path of a Unix socket must be short


@pytest.fixture
def launcher(tmp_path):
    with Launcher(tmp_path) as launcher:
        yield launcher


@pytest.fixture
def network():
    with Network(3) as network:
        for host in (network.filter, *network.servers):
            host.namespace.set_sysctl(f"net.ipv6.conf.{NODE_INTERFACE}.accept_dad", 1)  # Linux's default
        yield network


@pytest.fixture
def fleet(network, launcher, directory):
    with EchoFleet(network, launcher, directory) as fleet:
        yield fleet


@pytest.fixture
def server(network):
    network.servers[0].namespace.run_command(EXAMPLE_DIRECTORY / "configure-server")
    network.router.enable_forwarding()
    network.router.run_ip(*(f"route add {address} via {gateway}"
                            for address, gateway in zip(SERVICE_ADDRESSES, network.servers[0].addresses)))
    return network.servers[0].namespace


def count_announcements(namespace):
    return namespace.run_command("ip", "route", "show", "table", "all").count("blackhole")


def insert_filter(network, launcher, keyring_path):
    admin_endpoint = f"127.0.0.1:{DEFAULT_ADMIN_PORT}"
    launcher.start_process("filter", network.filter.namespace, *make_daemon_command(
        SYNTICK, "filter", NODE_INTERFACE, keyring_path, SERVICES, admin_endpoint=admin_endpoint))
    launcher.wait_until_ready(network.filter.namespace, admin_endpoint)
    network.router.run_command(EXAMPLE_DIRECTORY / "configure-router")
    network.router.run_ip(*(f"route add {address} via {gateway} table 100"
                            for address, gateway in zip(SERVICE_ADDRESSES, network.filter.addresses)))


def run_boot_units(server):
    server.run_ip("address flush dev lo scope global")
    server.run_command(SERVICE_ROUTE, "boot")
    server.run_command(EXAMPLE_DIRECTORY / "configure-server")


def restart_bird_with_tentative_address(launcher, router, node):
    namespace, prefix = node.host.namespace, f"{node.host.addresses[1]}/64 dev {NODE_INTERFACE}"
    launcher.stop_process(node.bird)
    wait_until(lambda: not router.has_bgp_session(node.host.addresses[0]), "the BGP session has ended")
    namespace.set_sysctl(f"net.ipv6.conf.{NODE_INTERFACE}.dad_transmits", 5)
    namespace.run_ip(f"address delete {prefix}", f"address add {prefix}")
    node.start_bird()


@pytest.mark.parametrize("fault", ["silence", "deleted_routes", "tentative_address", "second_address"])
def test_a_server_that_has_not_withdrawn_keeps_its_buckets(launcher, fleet, fault):
    old_gateways = get_bucket_gateways(fleet.router)
    fleet.open_sessions(60)
    fleet.keep_sessions_busy(GRACE_PERIOD_S - 10)
    namespace = fleet.servers[0].host.namespace
    match fault:
        case "silence":
            namespace.run_command("tc", "qdisc", "delete", "dev", NODE_INTERFACE, "root")
            namespace.set_link_loss(NODE_INTERFACE, True)
        case "deleted_routes":
            namespace.run_ip(*(f"route delete {address} table 100" for address in SERVICE_ADDRESSES))
        case "tentative_address":
            restart_bird_with_tentative_address(launcher, fleet.router, fleet.servers[0])
        case "second_address":
            for node, address in zip(fleet.servers, ("2001:db8:0:7::1/64", "2001:db8:0:7::2/128")):
                node.host.namespace.add_addresses(NODE_INTERFACE, address)
                launcher.stop_process(node.bird)
                node.start_bird()
    time.sleep(OUTAGE_DURATION_S)
    if fault == "silence":
        namespace.set_link_loss(NODE_INTERFACE, False)
    assert "removed" not in read_log(launcher, "router-groups")
    if fault != "second_address":
        wait_until(lambda: "via 2001:db8:1::1 " in fleet.router.namespace.run_command(
            "birdc", "-s", fleet.router.control_socket, "show route table servers6"), "the route is back")
    assert get_bucket_gateways(fleet.router) == old_gateways
    fleet.check_sessions()


def test_rebalance_does_not_add_a_server_again_for_its_new_next_hop(network, launcher, fleet):
    node, router, old_gateways = fleet.servers[2], fleet.router, get_bucket_gateways(fleet.router)
    fleet.open_sessions(60)
    launcher.stop_process(node.bird)
    node.host.namespace.add_addresses(NODE_INTERFACE, "2001:db8:1::33/64")
    configuration = node.directory / "node-bird.conf"
    configuration.write_text(configuration.read_text().replace(
        "protocol device {}", 'protocol device { interface "eth0" { preferred 2001:db8:1::33; }; }'))
    node.start_bird()
    wait_until(lambda: "via 2001:db8:1::33 " in network.router.run_command(
        "birdc", "-s", router.control_socket, "show route table servers6"), "the new next hop")
    network.router.run_command(SYNC_SERVER_GROUPS, router.control_socket, "--rebalance")
    assert get_bucket_gateways(router) == old_gateways


@pytest.mark.xfail(strict=True, raises=ConnectionResetError,
                   reason="R1: the router cannot tell a long pause of a server from its death")
def test_a_server_that_is_silent_for_three_minutes_keeps_its_sessions(fleet):
    fleet.open_sessions(60)
    namespace = fleet.servers[0].host.namespace
    namespace.run_command("tc", "qdisc", "delete", "dev", NODE_INTERFACE, "root")
    namespace.set_link_loss(NODE_INTERFACE, True)
    with contextlib.suppress(LabError):
        wait_until(lambda: fleet.router.get_group_sizes() == [2, 2], "a removal", timeout_s=180)
    namespace.set_link_loss(NODE_INTERFACE, False)
    fleet.check_sessions()


@pytest.mark.parametrize("downtime_s, has_boot_unit", [
    (OUTAGE_DURATION_S, False), (0, True), pytest.param(0, False, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="R3: a fast reboot looks like a restart of BIRD"))])
def test_a_server_that_reboots_before_its_removal_gets_no_client_until_it_announces(
        network, launcher, fleet, downtime_s, has_boot_unit):
    node, namespace = fleet.servers[0], fleet.servers[0].host.namespace
    namespace.run_command("tc", "qdisc", "delete", "dev", NODE_INTERFACE, "root")
    namespace.set_link_loss(NODE_INTERFACE, True)
    launcher.kill_process(node.bird)
    if has_boot_unit:
        launcher.kill_process(node.route_watcher)
        namespace.run_command(SERVICE_ROUTE, "withdraw", "--force")
        run_boot_units(namespace)
    time.sleep(downtime_s)
    namespace.set_link_loss(NODE_INTERFACE, False)
    wait_until(lambda: all("lladdr" in network.router.run_ip(f"neighbour show {address}")
                           for address in node.host.addresses), "the server answers ARP and NDP")
    clients = []
    for address in SERVICE_ADDRESSES * 50:
        client = fleet.enter_context(network.workstation.namespace.create_socket(get_family(address)))
        client.setblocking(False)
        client.connect_ex((address, SERVICE_PORT))
        client.settimeout(TIMEOUT_S)
        clients.append(client)
    time.sleep(2)
    assert namespace.run_command("ss", "-Htn", f"sport = :{SERVICE_PORT}") == ""
    if has_boot_unit:
        namespace.run_command(SERVICE_ROUTE, "announce")
    node.start_bird()
    for client in clients:
        client.send(b"x")
    assert len({client.family for client in clients if client.recv(100).decode() == node.name}) == 2


def test_a_booted_server_resets_no_client_although_the_router_suspends_nothing(network, launcher, server,
                                                                               keyring_path, tmp_path):
    admin_endpoint, source_path = f"127.0.0.1:{DEFAULT_ADMIN_PORT}", tmp_path / "delivered.toml"
    server.run_command(SERVICE_ROUTE, "boot")  # as in a rollout
    assert server.run_command("nft", "list ruleset") == ""
    run_boot_units(server)
    insert_filter(network, launcher, keyring_path)
    with contextlib.ExitStack() as stack:
        def connect_clients():
            with network.workstation.namespace.enter():
                for address in SERVICE_ADDRESSES:
                    client = stack.enter_context(socket.create_connection((address, SERVICE_PORT), TIMEOUT_S))
                    client.send(b"x")

        connect_clients()
        with server.enter():
            listener = socket.create_server(("", SERVICE_PORT), family=socket.AF_INET6, dualstack_ipv6=True)
        stack.enter_context(listener).settimeout(TIMEOUT_S)
        launcher.start_process("syntick", server, *make_daemon_command(
            SYNTICK, "server", NODE_INTERFACE, source_path, SERVICES, admin_endpoint=admin_endpoint))
        connect_clients()
        source_path.hardlink_to(keyring_path)
        launcher.wait_until_ready(server, admin_endpoint)
        connect_clients()
        server.run_command(SERVICE_ROUTE, "announce")
        for _ in range(3 * len(SERVICE_ADDRESSES)):
            stack.enter_context(connection := listener.accept()[0]).settimeout(TIMEOUT_S)
            assert connection.recv(2) == b"x"


@pytest.mark.parametrize("uptime_s, is_current", [(0.5, False), (7, True)])
def test_an_activation_age_from_before_the_boot_does_not_end_the_wait_for_the_keyring(uptime_s, is_current):
    status = {"ready": True, "uptime_seconds": uptime_s,
              "keyring": {"read_error_count": 0, "activation_age_ms": 3_600_000}}
    assert runpy.run_path(str(SERVICE_ROUTE))["has_current_keyring"](status) == is_current


def test_a_drain_does_not_poll_the_conntrack_table_while_a_session_has_a_socket(network, server):
    drain_server = runpy.run_path(str(SERVICE_ROUTE))["drain_server"]
    dump_count = poll_count = 0

    def dump_conntrack():
        nonlocal dump_count
        dump_count += 1
        return []

    def reconcile_drain():
        nonlocal poll_count
        poll_count += 1
        return poll_count <= 3

    drain_server.__globals__.update(dump_conntrack=dump_conntrack, reconcile_drain=reconcile_drain,
                                    POLL_INTERVAL_S=0)
    service = (SERVICE_ADDRESSES[0], SERVICE_PORT)
    with server.enter(), socket.create_server(service), socket.create_connection(service):
        with pytest.raises(SystemExit, match="cancelled"):
            drain_server()
    assert dump_count == 1, "only the first log line needs the number of sessions"


def start_server_daemon(launcher, server, keyring_path):
    admin_endpoint = f"127.0.0.1:{DEFAULT_ADMIN_PORT}"
    variable = f"NOTIFY_SOCKET={launcher.get_descriptor_store('server').path}"
    daemon = launcher.start_process("syntick", server, "env", variable, *make_daemon_command(
        SYNTICK, "server", NODE_INTERFACE, keyring_path, SERVICES, admin_endpoint=admin_endpoint))
    launcher.wait_until_ready(server, admin_endpoint)
    return daemon


@pytest.fixture
def booted_listener(network, launcher, server, keyring_path):
    run_boot_units(server)
    insert_filter(network, launcher, keyring_path)
    with server.enter():
        listener = socket.create_server(("", SERVICE_PORT), family=socket.AF_INET6, dualstack_ipv6=True)
    with listener:
        yield listener


@pytest.fixture
def unannounced_daemon(launcher, server, keyring_path, booted_listener):
    return start_server_daemon(launcher, server, keyring_path)


@pytest.fixture
def unannounced_listener(booted_listener, unannounced_daemon):
    """Of a ready server that has just booted behind a filter."""
    return booted_listener


def test_a_completion_from_before_the_announcement_opens_no_connection(network, server, unannounced_listener):
    """The router has moved its flow, so another server may have the session."""
    wait_for_keyring = runpy.run_path(str(SERVICE_ROUTE))["wait_for_keyring"]
    wait_for_keyring.__globals__["has_current_keyring"] = lambda status: False
    with contextlib.ExitStack() as stack:
        for address in SERVICE_ADDRESSES:
            stack.enter_context(open_connection(network.workstation.namespace, (address, SERVICE_PORT)))
        deadline = time.monotonic() + TIMEOUT_S
        with server.enter():
            wait_for_keyring(("127.0.0.1", DEFAULT_ADMIN_PORT), TIMEOUT_S)
        assert time.monotonic() < deadline, "a valid cookie must end the wait for the keyring"
        network.router.run_ip(*(f"route replace blackhole {address}" for address in SERVICE_ADDRESSES))
        server.run_command(SERVICE_ROUTE, "announce")
        assert not select.select([unannounced_listener], [], [], 3)[0]


@pytest.mark.parametrize("signal_number, reload_time", [
    (signal.SIGSTOP, None), (signal.SIGKILL, None),
    (signal.SIGKILL, "suspended"), (signal.SIGSTOP, "announced"), (signal.SIGKILL, "down")])
def test_a_daemon_that_was_down_across_the_announcement_opens_no_earlier_completion(
        network, launcher, server, keyring_path, tmp_path, unannounced_daemon, unannounced_listener,
        signal_number, reload_time):
    def read_ruleset():
        return server.run_command("nft", "list ruleset")

    (config_path := tmp_path / "server.toml").write_text(f'service = "{SERVICES[0]}"\n')
    if signal_number == signal.SIGSTOP:
        unannounced_daemon.send_signal(signal.SIGSTOP)
    else:
        launcher.kill_process(unannounced_daemon)
    if reload_time == "down":  # the completions are then deferred before the rules see them
        server.run_command("nft", "add table inet other")
    with contextlib.ExitStack() as stack:
        for address in SERVICE_ADDRESSES:
            stack.enter_context(open_connection(network.workstation.namespace, (address, SERVICE_PORT)))
        wait_until(lambda: reload_time == "down" or "elements = { tcp" in read_ruleset(), "a dropped ACK")
        network.router.run_ip(*(f"route replace blackhole {address}" for address in SERVICE_ADDRESSES))
        if reload_time == "suspended":
            server.run_command("nft", "flush ruleset")
        launcher.start_process("route", server, SERVICE_ROUTE, "watch", "127.0.0.1", DEFAULT_ADMIN_PORT,
                               "--keyring-timeout", 0, "--config", config_path)
        wait_until(lambda: "recent_drops" not in read_ruleset(), "the end of the suspension")
        if reload_time == "announced":
            server.run_command("nft", "flush ruleset")
        if reload_time:
            wait_until(lambda: "syntick_unannounced" in read_ruleset(), "the restoration of the table")
        if signal_number == signal.SIGSTOP:
            unannounced_daemon.send_signal(signal.SIGCONT)
        else:
            start_server_daemon(launcher, server, keyring_path)
        wait_until(lambda: "syntick_unannounced" not in read_ruleset(), "the deletion of the table")
        assert not select.select([unannounced_listener], [], [], 3)[0]


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="R5: only `watch` waits for the daemon")
def test_a_daemon_that_was_paused_across_a_manual_announcement_opens_no_earlier_completion(
        network, server, unannounced_daemon, unannounced_listener):
    unannounced_daemon.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, unannounced_daemon.pid, os.WSTOPPED | os.WNOWAIT)  # until every thread has stopped
    with open_connection(network.workstation.namespace, (SERVICE_ADDRESSES[0], SERVICE_PORT)):
        wait_until(lambda: "elements = { tcp" in server.run_command("nft", "list ruleset"), "a dropped ACK")
        network.router.run_ip(f"route replace blackhole {SERVICE_ADDRESSES[0]}")
        server.run_command(SERVICE_ROUTE, "announce")
        unannounced_daemon.send_signal(signal.SIGCONT)
        check_promise(not select.select([unannounced_listener], [], [], 10)[0], "the completion was opened")


@pytest.mark.parametrize("waits_for_keyring", [False, True])
def test_watch_restores_the_table_of_a_suspension_after_a_firewall_reload(launcher, server, tmp_path,
                                                                          waits_for_keyring):
    """Without the table, a daemon that returns opens the completions that the suspension has dropped."""
    run_boot_units(server)
    (config_path := tmp_path / "server.toml").write_text(f'service = "{SERVICES[0]}"\n')
    with server.enter(), socket.create_server(("", SERVICE_PORT)):
        launcher.start_process("route", server, SERVICE_ROUTE, "watch", "127.0.0.1", DEFAULT_ADMIN_PORT,
                               "--keyring-timeout", 600 * waits_for_keyring, "--config", config_path)
        message = "waiting up to" if waits_for_keyring else "announced"
        wait_until(lambda: message in read_log(launcher, "route"), "the first poll")
        server.run_command("nft", "flush ruleset")
        wait_until(lambda: "syntick_unannounced" in server.run_command("nft", "list tables"), "the table")


@parametrize_trigger("is_announced_late", BrokenPromiseError, "R4: an unannounced server holds no completion")
def test_a_booted_server_accepts_a_client_that_waits_for_a_greeting(network, launcher, server,
                                                                    unannounced_listener, is_announced_late):
    if not is_announced_late:
        launcher.start_process("route", server, SERVICE_ROUTE, "watch", "127.0.0.1", DEFAULT_ADMIN_PORT,
                               "--keyring-timeout", 0)
        wait_until(lambda: count_announcements(server), "the announcement")
    with open_connection(network.workstation.namespace, (SERVICE_ADDRESSES[0], SERVICE_PORT)):
        server.run_command(SERVICE_ROUTE, "announce")
        check_promise(select.select([unannounced_listener], [], [], 5)[0], "the client hangs")


def test_a_suspended_server_whose_bird_stays_stopped_resumes_its_sessions(launcher, fleet):
    node, namespace = fleet.servers[0], fleet.servers[0].host.namespace
    fleet.open_sessions(60)
    namespace.run_command("tc", "qdisc", "delete", "dev", NODE_INTERFACE, "root")
    namespace.set_link_loss(NODE_INTERFACE, True)
    launcher.kill_process(node.bird)
    wait_until(lambda: read_log(launcher, "router-groups").count("suspended") == 2, "both suspensions")
    namespace.set_link_loss(NODE_INTERFACE, False)
    fleet.check_sessions()


def test_a_restart_after_a_carrier_loss_moves_no_silent_session(network, launcher, fleet):
    router, namespace = fleet.router, fleet.servers[0].host.namespace
    namespace.run_command(SERVICE_ROUTE, "withdraw")
    router.wait_for_group_size(2)
    fleet.open_sessions(60)
    time.sleep(1)  # sync-server-groups reads the buckets after it has changed a group
    flap_carrier(network, router)
    router.wait_for_group_size(2)
    launcher.kill_process(router.group_synchronizer)
    namespace.run_command(SERVICE_ROUTE, "announce")
    wait_until(lambda: f"via {fleet.servers[0].host.addresses[0]} " in network.router.run_command(
        "birdc", "-s", router.control_socket, "show route table servers4"), "the route is back")
    router.start_group_synchronizer()
    time.sleep(3)
    fleet.check_sessions()
    fleet.use_every_bucket()
    router.wait_for_group_size(3)
    fleet.check_sessions()


def test_a_router_whose_link_has_no_address_yet_gets_its_hash_policy(network):
    """sync-server-groups restores the buckets as soon as the address is there."""
    network.router.run_ip("address flush dev servers scope global")
    run_in_namespace(network.router, EXAMPLE_DIRECTORY / "configure-router")
    for family in ("ipv4", "ipv6"):
        assert network.router.run_command("sysctl", "-n", f"net.{family}.fib_multipath_hash_policy") == "3\n"


@pytest.mark.parametrize("end", ["router", "filter"])
def test_a_filter_whose_session_began_with_a_tentative_address_gets_both_routes(network, launcher, directory,
                                                                                fleet, end):
    namespace, interface, address = {"router": (network.router, "filters", network.filter.gateways[1]),
                                     "filter": (network.filter.namespace, NODE_INTERFACE,
                                                network.filter.addresses[1])}[end]
    for name, value in (("accept_dad", 1), ("dad_transmits", 8)):
        namespace.set_sysctl(f"net.ipv6.conf.{interface}.{name}", value)
    namespace.run_ip(*(f"address {action} {address}/64 dev {interface}" for action in ("delete", "add")))
    Node("filter1", "filter", network.filter, launcher, directory)
    wait_until(lambda: fleet.router.has_bgp_session(network.filter.addresses[0]), "the BGP session is up")
    network.filter.namespace.run_command(SERVICE_ROUTE, "announce")
    fleet.router.wait_for_filter_route(is_expected=True)


def test_no_client_is_refused_while_a_routed_filter_cannot_be_resolved(network, launcher, directory, fleet):
    def connect(service):
        address = parse_endpoint(service)[0]
        with network.workstation.namespace.create_socket(get_family(address)) as client:
            client.settimeout(TIMEOUT_S)
            client.connect((address, SERVICE_PORT))

    namespace = network.filter.namespace
    launcher.start_process("filter", namespace, *make_daemon_command(  # without a keyring, it passes SYNs
        SYNTICK, "filter", NODE_INTERFACE, directory / "absent.toml", SERVICES))
    wait_until(lambda: "xdp" in namespace.run_ip(f"link show {NODE_INTERFACE}"), "the filter is attached")
    namespace.set_sysctl(f"net.ipv4.conf.{NODE_INTERFACE}.arp_ignore", 8)
    namespace.run_ip(f"address delete {network.filter.addresses[1]}/64 dev {NODE_INTERFACE}")
    network.router.run_ip("neighbour flush dev filters",
                          *(f"route add {address} via {gateway} table 100"
                            for address, gateway in zip(SERVICE_ADDRESSES, network.filter.addresses)))
    with ClientStream(connect, 20):
        time.sleep(4)  # a resolution fails after 3 s
        namespace.set_sysctl(f"net.ipv4.conf.{NODE_INTERFACE}.arp_ignore", 0)
        namespace.add_addresses(NODE_INTERFACE, f"{network.filter.addresses[1]}/64")


@pytest.mark.parametrize("is_permanent", [False, True])
def test_slow_polls_do_not_delay_the_removal_of_a_dead_server(network, monkeypatch, is_permanent):
    prefix, start_time = f"{SERVICE_ADDRESSES[0]}/32", time.monotonic()
    routes = {(host.addresses[0], "servers"): host.addresses[0] for host in network.servers}
    dead_path = ("198.18.1.99", "servers")
    if is_permanent:
        network.router.run_ip(f"neighbour add {dead_path[0]} lladdr 02:00:00:00:01:63 dev servers")
    bird = types.SimpleNamespace(read_routes=lambda: {prefix: routes}, read_sessions=dict)
    with network.router.enter():
        departures = runpy.run_path(str(SYNC_SERVER_GROUPS))["Departures"](bird, prefix)
        for elapsed_s in range(0, 33, 8):
            monkeypatch.setattr(time, "monotonic", lambda: start_time + elapsed_s)
            reasons = departures.find_reasons({*routes, dead_path}, routes)
            assert reasons.keys() == ({dead_path} if elapsed_s == 32 else set())
    assert bool(departures.suspended_paths) != is_permanent


def test_a_stall_between_two_reads_of_bird_removes_no_server(network, monkeypatch):
    prefix = f"{SERVICE_ADDRESSES[0]}/32"
    routes = {(host.addresses[0], "servers"): host.addresses[0] for host in network.servers}
    stale_routes = dict(list(routes.items())[1:])

    class FakeBird:
        current_routes = stale_routes

        def read_routes(self):
            return {prefix: self.current_routes}

        def read_sessions(self):
            return dict.fromkeys(self.current_routes.values(), "server")

    departures = runpy.run_path(SYNC_SERVER_GROUPS)["Departures"](bird := FakeBird(), prefix)
    with network.router.enter(), monkeypatch.context() as patch:
        assert departures.find_reasons(set(routes), stale_routes) == {}
        bird.current_routes = routes
        patch.setattr(time, "monotonic", lambda: time.clock_gettime(time.CLOCK_MONOTONIC) + 200)
        assert departures.find_reasons(set(routes), stale_routes) == {}


def test_a_server_that_fails_just_after_its_group_is_created_is_not_taken_for_another(network, capsys):
    prefix = f"{SERVICE_ADDRESSES[1]}/128"
    routes = {(host.addresses[1], "servers"): host.addresses[0] for host in network.servers}
    network.router.run_ip(f"route add {prefix} via {network.servers[0].addresses[1]}", *(
        f"neighbour replace {address} lladdr 02:00:00:00:00:01 dev servers"  # as with ipvlan
        for host in network.servers for address in host.addresses))
    bird = types.SimpleNamespace(read_routes=lambda: {prefix: routes},
                                 read_sessions=lambda: dict.fromkeys(routes.values(), "server"))
    script = runpy.run_path(SYNC_SERVER_GROUPS)
    service = script["Service"](bird, prefix, [])
    with network.router.enter():
        service.update_group(script["Kernel"](), routes)
        (gateway, _), _ = routes.popitem()
        service.update_group(script["Kernel"](), routes)
    assert f"{gateway} has no BGP session" in capsys.readouterr().err


@pytest.mark.parametrize("origin", ["created", "removal", "restored", "previous_version", "deleted_nexthop"])
def test_a_second_server_gets_no_used_ipv4_bucket(network, origin):
    prefix = f"{SERVICE_ADDRESSES[0]}/32"
    first_path, second_path = [(host.addresses[0], "servers") for host in network.servers[:2]]
    routes = {first_path: first_path[0]}
    script = runpy.run_path(SYNC_SERVER_GROUPS)
    read_kernel = script["Kernel"]
    bird = types.SimpleNamespace(read_routes=lambda: {prefix: routes}, read_sessions=dict)
    service = script["Service"](bird, prefix, [first_path] * script["BUCKET_COUNT"])
    network.router.run_command(EXAMPLE_DIRECTORY / "configure-router")
    with network.router.enter():
        if origin == "created":
            service.bucket_paths = []
            network.router.run_ip(f"route add {prefix} via {first_path[0]}")
        elif origin != "restored":
            group_id = read_kernel().write_group(None, [], [(first_path, 1), (second_path, 1)])
            script["route_to_group"](prefix, group_id, "test")
            members = read_kernel().get_members(group_id)
            if origin == "deleted_nexthop":
                service.update_group(read_kernel(), routes | {second_path: second_path[0]})
            if origin == "removal":
                read_kernel().write_group(group_id, members[first_path], [])
            else:
                network.router.run_ip(f"nexthop delete id {members[second_path][0][0]}")
        service.update_group(read_kernel(), routes)
        with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
            for port in range(1, 65536):  # a route lookup counts as a packet
                udp_socket.connect((SERVICE_ADDRESSES[0], port))
        routes[second_path] = second_path[0]
        service.update_group(read_kernel(), routes)
        kernel = read_kernel()
        group_id = kernel.find_group(prefix)
        assert kernel.get_members(group_id).keys() == {first_path, second_path}
        assert set(kernel.read_bucket_paths(group_id)) == {first_path}


def test_a_rebalance_is_complete_when_it_releases_the_lock(network):
    @contextlib.contextmanager
    def hold_lock():
        yield
        bucket_counts.update(read_kernel().read_bucket_paths(group_id))

    prefix, bucket_counts = f"{SERVICE_ADDRESSES[0]}/32", collections.Counter()
    paths = [(host.addresses[0], "servers") for host in network.servers]
    script = runpy.run_path(SYNC_SERVER_GROUPS)
    read_kernel = script["Kernel"]
    network.router.run_command(EXAMPLE_DIRECTORY / "configure-router")
    with network.router.enter():
        group_id = read_kernel().write_group(None, [], [(path, 1) for path in paths[:2]])
        script["route_to_group"](prefix, group_id, "test")
        script["mark_buckets_busy"](group_id, is_ipv6=False)
        script["rebalance_group"](prefix, {path: path[0] for path in paths}, hold_lock())
    assert sorted(bucket_counts.values()) == [1365, 1365, 1366]
    assert "unbalanced_timer 0 " in network.router.run_ip(f"nexthop show id {group_id}")


@pytest.mark.parametrize("is_ipv6", [False, True])
def test_a_join_gets_no_bucket_that_a_rebalance_moved_within_a_server(network, is_ipv6):
    prefix = f"{SERVICE_ADDRESSES[is_ipv6]}/{128 if is_ipv6 else 32}"
    first_path, second_path = [(host.addresses[is_ipv6], "servers") for host in network.servers[:2]]
    script = runpy.run_path(SYNC_SERVER_GROUPS)
    read_kernel = script["Kernel"]
    network.router.run_command(EXAMPLE_DIRECTORY / "configure-router")
    with network.router.enter():
        group_id = read_kernel().write_group(None, [], [(first_path, 3), (first_path, 1)])
        script["route_to_group"](prefix, group_id, "test")
        script["mark_buckets_busy"](group_id, is_ipv6)
        members = [(key, 1) for key, _ in read_kernel().get_members(group_id)[first_path]]
        read_kernel().write_group(group_id, members, [])
        script["rebalance_group"](prefix, {first_path: first_path[0]})
        read_kernel().write_group(group_id, members, [(second_path, 2)])
        assert set(read_kernel().read_bucket_paths(group_id)) == {first_path}


def test_the_id_of_a_group_that_no_poll_has_seen_is_not_reused(network):
    read_kernel = runpy.run_path(SYNC_SERVER_GROUPS)["Kernel"]
    group_ids = set()
    for address in network.servers[0].addresses:
        with network.router.enter():
            group_ids.add(read_kernel().write_group(None, [], [((address, "servers"), 1)]))
        network.router.run_ip("nexthop flush")
    assert len(group_ids) == 2


@pytest.mark.parametrize("has_cookie", [False, True], ids=["linux", "cookie"])
@pytest.mark.parametrize("address", SERVICE_ADDRESSES)
def test_drain_and_withdraw_see_redirected_sessions(network, launcher, server, keyring_path, address,
                                                    has_cookie):
    server.run_command("nft", f"""table inet redirection {{ chain prerouting {{
        type nat hook prerouting priority dstnat; tcp dport {SERVICE_PORT} redirect to :8080; }}; }}""")
    with server.enter():
        listener = socket.create_server(("", 8080), family=socket.AF_INET6, dualstack_ipv6=True)
    if has_cookie:
        admin_endpoint = f"127.0.0.1:{DEFAULT_ADMIN_PORT}"
        launcher.start_process("syntick", server, *make_daemon_command(
            SYNTICK, "server", NODE_INTERFACE, keyring_path, SERVICES, admin_endpoint=admin_endpoint))
        launcher.wait_until_ready(server, admin_endpoint)
        insert_filter(network, launcher, keyring_path)
    with listener, network.workstation.namespace.enter():
        with socket.create_connection((address, SERVICE_PORT), TIMEOUT_S), listener.accept()[0]:
            if has_cookie:
                network.router.run_ip(*(f"route delete {service} table 100" for service in SERVICE_ADDRESSES))
            assert "would reset 1 sessions" in run_in_namespace(server, SERVICE_ROUTE, "withdraw").stderr
            drain = launcher.start_process("drain", server, SERVICE_ROUTE, "drain")
            wait_until(lambda: "waiting for 1 sessions" in read_log(launcher, "drain"), "the drain waits")
            # After a filter, the server issues cookies until the slot ends, and refuses their completions.
            with pytest.raises(ConnectionError if has_cookie else ConnectionRefusedError):
                with socket.create_connection((address, SERVICE_PORT), TIMEOUT_S) as client:
                    assert has_cookie
                    client.recv(1)
        launcher.wait_for_exit(drain)


@pytest.mark.parametrize("address", SERVICE_ADDRESSES)
def test_a_withdrawn_server_accepts_no_session_until_it_announces(network, server, address):
    with server.enter():
        listener = socket.create_server(("", SERVICE_PORT), family=socket.AF_INET6, dualstack_ipv6=True)
    with listener, network.workstation.namespace.enter():
        server.run_command(SERVICE_ROUTE, "withdraw")
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection((address, SERVICE_PORT), TIMEOUT_S)
        server.run_command(SERVICE_ROUTE, "announce")
        socket.create_connection((address, SERVICE_PORT), TIMEOUT_S).close()


@pytest.mark.parametrize("address", SERVICE_ADDRESSES)
def test_a_listener_that_returns_after_the_withdrawal_gets_no_session_until_announced(network, server,
                                                                                      address):
    """The router may be about to move the server's buckets."""
    apply_state = runpy.run_path(str(SERVICE_ROUTE))["apply_state"]
    server.run_command(SERVICE_ROUTE, "announce")
    with network.workstation.namespace.create_socket(get_family(address)) as client, server.enter():
        apply_state("closed", "")
        with socket.create_server(("", SERVICE_PORT), family=socket.AF_INET6, dualstack_ipv6=True):
            client.settimeout(0.5)
            with pytest.raises(TimeoutError):
                client.connect((address, SERVICE_PORT))
            apply_state("listening", "")
            client.settimeout(TIMEOUT_S)
            client.send(b"x")


def test_a_drain_outlasts_a_firewall_reload_and_a_restart_of_watch(launcher, fleet):
    node, namespace = fleet.servers[0], fleet.servers[0].host.namespace
    namespace.run_command(SERVICE_ROUTE, "drain")
    for restarts_watch in (False, True):
        namespace.run_command("nft", "flush ruleset")
        if restarts_watch:
            launcher.kill_process(node.route_watcher)
            node.start_process("route", SERVICE_ROUTE, "watch", "127.0.0.1", DEFAULT_ADMIN_PORT,
                               "--config", write_services(node), "--keyring-timeout", 0)
        wait_until(lambda: "reject" in namespace.run_command("nft", "list ruleset"), "the rule is back")
        assert count_announcements(namespace) == 0


@pytest.mark.parametrize("address", SERVICE_ADDRESSES)
def test_a_late_copy_of_a_syn_ends_no_session_of_a_draining_server(network, launcher, server, address):
    server.run_command("nft", """table inet host { chain input { type filter hook input priority filter;
        ct state established accept; tcp flags != syn drop; }; }""")
    server.set_sysctl("net.netfilter.nf_conntrack_tcp_timeout_close", 1)
    with server.enter():
        listener = socket.create_server(("", SERVICE_PORT), family=socket.AF_INET6, dualstack_ipv6=True)
    listener.setsockopt(socket.IPPROTO_TCP, TCP_SAVE_SYN, 1)
    with listener, network.workstation.namespace.enter():
        client = socket.create_connection((address, SERVICE_PORT), TIMEOUT_S)
        with client, listener.accept()[0] as connection:
            launcher.start_process("drain", server, SERVICE_ROUTE, "drain")
            wait_until(lambda: "waiting for 1 sessions" in read_log(launcher, "drain"), "the drain waits")
            saved_syn = connection.getsockopt(socket.IPPROTO_TCP, TCP_SAVED_SYN, 256)
            syn = (IPv6 if ":" in address else IP)(saved_syn)
            del syn["TCP"].chksum  # a veth leaves it unfinished
            with socket.socket(client.family, socket.SOCK_RAW, socket.IPPROTO_RAW) as sender:
                sender.sendto(bytes(syn), (address, 0))
            time.sleep(2)
            client.send(b"x")
            connection.settimeout(10)
            assert connection.recv(1) == b"x"


def test_the_ipv6_service_address_is_never_tentative(server):
    assert "nodad" in server.run_ip(f"address show dev lo to {SERVICE_ADDRESSES[1]}")


def test_a_drain_that_is_cancelled_after_its_withdrawal_fails(server):
    server.run_command(SERVICE_ROUTE, "announce")
    with ThreadPoolExecutor() as executor:
        drain = executor.submit(run_in_namespace, server, SERVICE_ROUTE, "drain")
        wait_until(lambda: count_announcements(server) == 0, "the withdrawal")
        server.run_command(SERVICE_ROUTE, "announce")
    assert drain.result().returncode == 1 and "cancelled" in drain.result().stderr


def test_a_drain_of_the_previous_release_outlasts_a_firewall_reload(launcher, server):
    server.run_command("nft", "add table inet syntick_drain")
    launcher.start_process("route", server, SERVICE_ROUTE, "watch", "127.0.0.1", DEFAULT_ADMIN_PORT)
    server.run_command(SERVICE_ROUTE, "withdraw")
    server.run_command("nft", "flush ruleset")
    wait_until(lambda: "reject" in server.run_command("nft", "list ruleset"), "the rule is back")


def test_the_configuration_of_the_router_is_restored(network, launcher, directory):
    def read_configuration():
        return run_in_namespace(network.router, "sh", "-c", """
            nft list ruleset; ip neighbour show nud permanent | sort
            for family in -4 -6; do ip $family rule; ip $family route show table 102; done""").stdout

    network.router.set_sysctl("net.ipv6.conf.servers.keep_addr_on_down", 1)
    wait_until(lambda: "state UP" in network.router.run_ip("link show servers"), "the link has its carrier")
    Router(network.router, launcher, directory).start_daemons()
    configuration = read_configuration()
    for fault in ("ip link set servers down; ip link set servers up", "nft flush ruleset",
                  "ip -4 rule delete priority 101; ip -6 rule delete priority 100"):
        network.router.run_command("sh", "-ec", fault)
        wait_until(lambda: read_configuration() == configuration, f"`{fault}` is undone")


@pytest.mark.parametrize("is_upgrade", [False, True], ids=["boot", "upgrade"])
def test_a_returned_packet_without_a_route_is_not_diverted_again(network, is_upgrade):
    for family in ("-4", "-6") * is_upgrade:
        network.router.run_command("ip", family, "rule", "add", "priority", 102, "table", 100)
    network.router.run_command(EXAMPLE_DIRECTORY / "configure-router")
    for address, gateway, client in zip(SERVICE_ADDRESSES, network.filter.addresses, WORKSTATION_ADDRESSES):
        network.router.run_ip(f"route add {address} via {gateway} table 100")
        query = ("ip", "route", "get", address, "from", client, "iif")
        assert f"via {gateway}" in network.router.run_command(*query, "clients")
        assert "unreachable" in run_in_namespace(network.router, *query, "filters").stderr
        network.router.run_ip(f"route add {address} dev servers table 200")
        network.router.run_command("ip", "-6" if ":" in address else "-4", "rule", "add", "priority", 1000,
                                   "table", 200)
        assert "dev servers table 200" in network.router.run_command(*query, "filters")


def test_rebalance_adds_a_server_to_a_restored_group_without_a_state_file(network, directory, fleet):
    router, namespace = fleet.router, fleet.servers[0].host.namespace
    wait_until(lambda: (path := directory / "buckets.json").exists() and path.read_text().count("servers")
               == len(get_bucket_gateways(router)), "the state is saved")
    (directory / "buckets.new").symlink_to("/dev/full")
    namespace.run_command(SERVICE_ROUTE, "withdraw")
    router.wait_for_group_size(2)
    time.sleep(1)  # sync-server-groups reads the buckets after it has changed a group
    flap_carrier(network, router)
    router.wait_for_group_size(2)
    namespace.run_command(SERVICE_ROUTE, "announce")
    wait_until(lambda: network.router.run_command(
        "birdc", "-s", router.control_socket, "show route table servers4 table servers6").count("via") == 6,
        "every server announces both addresses")
    network.router.run_command(SYNC_SERVER_GROUPS, router.control_socket, "--rebalance")
    counts = collections.Counter(get_bucket_gateways(router))
    assert len(counts) == 6 and max(counts.values()) - min(counts.values()) < 20


@pytest.mark.parametrize("fault", ["full_disk", "empty_block"])
def test_a_filter_is_ejected_after_a_disk_fault(network, launcher, directory, fault):
    router, address = Router(network.router, launcher, directory), network.filter.addresses[0]
    router.start_daemons()
    Node("filter1", "filter", network.filter, launcher, directory)
    wait_until(lambda: router.count_bgp_sessions() == 1, "the BGP session is up")
    network.filter.namespace.run_command(SERVICE_ROUTE, "announce")
    router.wait_for_filter_route(is_expected=True)
    network.router.run_command(*router.filter_route, "insert", address)
    if fault == "empty_block":
        (directory / f"blocked-filter-{address}-ejected.conf").touch()
    size_limit = 0 if fault == "full_disk" else "unlimited"
    network.router.run_command("prlimit", f"--fsize={size_limit}", *router.filter_route, "eject", address)
    assert network.router.run_command(*router.filter_route, "status", address) == f"{address} ejected\n"


def test_a_node_with_a_second_ipv6_prefix_announces_both_addresses(network, launcher, directory):
    router = Router(network.router, launcher, directory)
    router.start_daemons()
    network.filter.namespace.add_addresses(NODE_INTERFACE, "2001:db8:0:7::1/64")
    Node("filter1", "filter", network.filter, launcher, directory)
    wait_until(lambda: router.count_bgp_sessions() == 1, "the BGP session is up")
    network.filter.namespace.run_command(SERVICE_ROUTE, "announce")
    wait_until(router.count_filter_routes, "the router has a route to the filter")
    time.sleep(2)
    assert router.count_filter_routes() == len(SERVICE_ADDRESSES)


def test_filter_route_finds_the_routes_of_a_table_that_has_a_name(network):
    gateway = network.filter.addresses[0]
    network.router.run_ip(f"route add {SERVICE_ADDRESSES[0]} via {gateway} table 100 protocol bird")
    path = EXAMPLE_DIRECTORY / "filter-route"
    script = f"import runpy; print(*runpy.run_path('{path}')['read_kernel_gateways']())"
    assert network.router.run_command("unshare", "--mount", "sh", "-ec", """
        mount -t tmpfs tmpfs /etc; mkdir /etc/iproute2; echo 100 filters > /etc/iproute2/rt_tables
        /usr/bin/python3 -c "$0" """, script) == f"{gateway}\n"
