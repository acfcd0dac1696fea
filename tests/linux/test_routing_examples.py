"""The files of packaging/examples/routing and `syntick router`, with BIRD and FRR, under faults."""

import os
import re
import shutil
import signal
import time

import pytest

from linux.fleet import ANNOUNCEMENT_TABLE
from linux.network import (NARROW_PATH_ADDRESSES, NODE_INTERFACE, SERVICE_ADDRESSES, SERVICES,
                           WORKSTATION_ADDRESSES, Network)
from linux.router import configure_router
from linux.sessions import Sessions
from support.daemons import write_config
from support.example_fleet import ExampleBed
from support.frr import ROUTER_CLASSES
from support.linux_clients import ClientStream
from support.processes import SYNTICK, run_command, run_syntick
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.slow]

only_bird = pytest.mark.parametrize("bed", ["bird"], indirect=True)


@pytest.fixture(params=ROUTER_CLASSES)
def bed(request, tmp_path):
    with ExampleBed(tmp_path, request.param) as bed:
        yield bed


def try_command(namespace, *command):
    return run_command(*namespace.wrap_command(*command), expected_code=None)


def start_speakers(bed):
    """Only the router's and the filter's."""
    bed.create_fleet(server_count=0)
    bed.router.start_daemons()
    wait_until(lambda: bed.router.count_bgp_sessions() == 1, "the BGP session")


def test_sessions_survive_the_faults_of_the_router_and_of_a_servers_routing(bed):
    def check_fault(server_count):
        router.wait_for_server_count(server_count)
        bed.check_moved_sessions()

    bed.start_fleet()
    router, (server, other, _) = bed.router, bed.servers
    bed.open_sessions()
    assert "nhid" not in router.namespace.run_ip("route show table all"), "systemd-networkd would delete it"

    router.namespace.set_sysctl("net.ipv4.fib_multipath_hash_seed", 7)  # as a reboot does
    check_fault(3)
    bed.launcher.stop_process(server.bird)
    check_fault(2)
    server.host.namespace.add_addresses(NODE_INTERFACE, "2001:db8:0:7::1/64")  # lower than its next hop
    server.start_bird()
    check_fault(3)

    other.host.namespace.run_command("tc", "qdisc", "delete", "dev", NODE_INTERFACE, "root")
    other.host.namespace.set_link_loss(NODE_INTERFACE, True)
    router.wait_for_server_count(2)
    assert router.run_route_command("status", server.host.addresses[0], other.host.addresses[0]) == (
        "198.18.1.1 in_path\n198.18.1.2 withdrawn\n")
    for client in bed.sessions[other.name]:
        client.sendall(b"\r\n")  # reaches another server, which must not reset it
    other.host.namespace.set_link_loss(NODE_INTERFACE, False)
    check_fault(3)

    ports = [f"port{number}" for number in (1, 2, 3)]
    router.namespace.run_ip(*(f"link set {port} down" for port in ports))
    router.wait_for_server_count(0)
    router.namespace.run_ip(*(f"link set {port} up" for port in ports))
    check_fault(3)


@only_bird
def test_no_client_fails_while_the_routers_bird_restarts(bed):
    bed.start_fleet()
    bed.open_sessions()
    with ClientStream(bed.run_client, 20) as clients:
        bed.launcher.stop_process(bed.router.bird)
        bed.router.start_speaker()
        bed.router.wait_for_sessions(len(bed.fleet.nodes))
        bed.router.wait_for_server_count(3)
        clients.wait_for_new_clients()
    bed.check_sessions()


@only_bird
def test_packet_too_big_reaches_the_sessions_server(bed):
    bed.start_fleet()
    for server in bed.servers:
        server.host.namespace.set_sysctl("net.ipv4.tcp_mtu_probing", 0)
    sessions = Sessions(bed.network.workstation.namespace, 1)
    for address in NARROW_PATH_ADDRESSES:
        wait_until(lambda: any("mtu 1280" in server.host.namespace.run_ip(f"route get {address}")
                               for server in bed.servers), "the path's MTU")
    assert sessions.finish_sessions().errors == []


@only_bird
def test_without_peer_plain_ecmp_resets_sessions_when_a_server_leaves(bed):
    """The limit of docs/guarantees.md."""
    bed.start_fleet(has_peers=False)
    bed.open_sessions(200)
    bed.close_sessions(bed.servers[0])
    bed.servers[0].host.namespace.run_command(SYNTICK, "server", "drain")
    bed.router.wait_for_server_count(2)
    with pytest.raises(ConnectionResetError):
        bed.check_sessions()


def test_the_router_alone_removes_a_filter_and_remembers_why(bed):
    def check_command(command, expected_state, expected_code=0):
        result = try_command(router.namespace, *router.route_command, command, address)
        assert result.returncode == expected_code, result.stderr
        assert router.run_route_command("status", address) == f"{address} {expected_state}\n"
        router.wait_for_filter_route(is_expected=expected_state == "in_path")

    start_speakers(bed)
    router, address = bed.router, bed.filter.host.addresses[0]
    check_command("status", "absent")
    check_command("restore", "absent", expected_code=1)
    for action in ("withdraw", "announce", "announce", "withdraw", "withdraw", "announce"):
        bed.filter.run_filter_command(action)
        router.wait_for_filter_route(is_expected=action == "announce")
    for command, expected_state in [("eject", "ejected"), ("eject", "ejected"), ("restore", "in_path"),
                                    ("eject", "ejected"), ("remove", "removed"), ("restore", "removed"),
                                    ("eject", "removed"), ("insert", "in_path"), ("remove", "removed")]:
        check_command(command, expected_state)
    for arguments in (["remove", "198.18.1.1"], ["status", "198.18.3.1"]):
        result = try_command(router.namespace, *router.route_command, *arguments)
        assert result.returncode == 1 and "route_address" in result.stderr
    if bed.speaker == "frr":
        return

    bed.launcher.stop_process(router.bird)
    router.start_daemons()
    router.wait_for_sessions(1)
    check_command("restore", "removed")
    check_command("insert", "in_path")
    bed.launcher.kill_process(router.bird)  # leaves its routes in the kernel
    result = try_command(router.namespace, *router.route_command, "remove", address)
    assert result.returncode == 1 and router.count_filter_routes() == 0


@pytest.mark.parametrize("bed", ["frr"], indirect=True)
def test_a_dead_filter_leaves_the_path_behind_frr(bed):
    """test_overloaded_filter.py has the same for BIRD."""
    def get_timers():
        [peer] = [peer for peer in bed.router.query_frr("show bfd peers") if peer["status"] == "up"] or [{}]
        return [peer.get(name) for name in ("receive-interval", "remote-detect-multiplier",
                                            "transmit-interval", "detect-multiplier")]

    start_speakers(bed)
    bed.router.namespace.run_ip(*(f"route add default via {address}"
                                  for address in bed.network.clients.addresses))
    bed.router.frr.load_configuration(bed.shipped_configuration)
    bed.filter.run_filter_command("announce")
    wait_until(lambda: get_timers() == [10, 15, 10, 255], "the BFD timers")
    wait_until(lambda: bed.router.query_frr("show bgp neighbors")["198.18.2.1"]["bgpTimerHoldTimeMsecs"] == 0,
               "a BGP session without keepalives")
    bed.router.wait_for_filter_route(is_expected=True)
    bed.filter.bird.send_signal(signal.SIGSTOP)
    bed.router.wait_for_filter_route(is_expected=False)
    bed.filter.bird.send_signal(signal.SIGCONT)
    bed.router.wait_for_filter_route(is_expected=True)


@only_bird
def test_the_example_inventory_leaves_no_insertion_pending_and_needs_one_host_to_remove(bed):
    bed.start_fleet()
    router, fleet = bed.router, bed.fleet
    bed.launcher.stop_process(bed.filter.bird)
    result = try_command(router.namespace, *fleet.get_syntick_command("insert"))
    assert result.returncode == 1 and "198.18.2.1 is absent; removed" in result.stderr, result.stdout
    assert router.run_route_command("status", "198.18.2.1") == "198.18.2.1 removed\n"
    assert "blackhole" not in bed.filter.host.namespace.run_ip("route show table all")
    bed.filter.start_bird()

    script = fleet.ssh_path.read_text()
    for unreachable_host in ("filter1", "router"):
        fleet.insert_filter()
        fleet.ssh_path.write_text(script.replace(f"{unreachable_host}:", "unreachable:"))
        try_command(router.namespace, *fleet.get_syntick_command("remove"))
        router.wait_for_filter_route(is_expected=False)
        fleet.ssh_path.write_text(script)


@only_bird
@pytest.mark.parametrize("fault", ["full_disk", "empty_block"])
def test_a_filter_is_ejected_after_a_disk_fault(bed, fault):
    start_speakers(bed)
    router, address = bed.router, bed.filter.host.addresses[0]
    bed.filter.run_filter_command("announce")
    router.wait_for_filter_route(is_expected=True)
    router.run_route_command("insert", address)
    if fault == "empty_block":
        (bed.directory / f"blocked-filter-{address}-ejected.conf").touch()
    size_limit = 0 if fault == "full_disk" else "unlimited"
    # Its output goes to a file in memory, which a full disk does not limit.
    wrapper_path = bed.directory / "birdc"
    wrapper_path.write_text(f'#!/bin/sh\nulimit -f unlimited; exec {shutil.which("birdc")} "$@"\n')
    wrapper_path.chmod(0o755)
    router.namespace.run_command("env", f"PATH={bed.directory}:{os.environ['PATH']}", "prlimit",
                                 f"--fsize={size_limit}:", *router.route_command, "eject", address)
    assert router.run_route_command("status", address) == f"{address} ejected\n"
    assert router.count_filter_routes() == 0


@only_bird
@pytest.mark.parametrize("end", ["router", "filter"])
def test_a_filter_whose_session_began_with_a_tentative_address_gets_both_routes(bed, end):
    bed.create_fleet(server_count=0)
    host = bed.filter.host
    namespace, interface, address = {"router": (bed.router.namespace, "filters", host.gateways[1]),
                                     "filter": (host.namespace, NODE_INTERFACE, host.addresses[1])}[end]
    bed.launcher.stop_process(bed.filter.bird)
    for name, value in (("accept_dad", 1), ("dad_transmits", 6)):
        namespace.set_sysctl(f"net.ipv6.conf.{interface}.{name}", value)
    namespace.run_ip(*(f"address {action} {address}/64 dev {interface}" for action in ("delete", "add")))
    bed.router.start_daemons()
    bed.filter.run_filter_command("announce")
    bed.filter.start_bird()
    bed.router.wait_for_filter_route(is_expected=True)
    assert f"via {host.addresses[1]} " in bed.router.namespace.run_command(
        "ip", "-6", "route", "show", "table", 100)


@only_bird
def test_no_client_is_refused_while_a_routed_filter_cannot_be_resolved(bed):
    bed.start_fleet(server_count=1)
    host, router = bed.filter.host, bed.router.namespace
    bed.launcher.stop_process(bed.filter.bird)
    host.namespace.set_sysctl(f"net.ipv4.conf.{NODE_INTERFACE}.arp_ignore", 8)
    host.namespace.run_ip(f"address delete {host.addresses[1]}/64 dev {NODE_INTERFACE}")
    router.run_ip("neighbour flush dev filters",
                  *(f"route add {address} via {gateway} table 100"
                    for address, gateway in zip(SERVICE_ADDRESSES, host.addresses)))
    with ClientStream(bed.run_client, 20):
        time.sleep(4)  # a resolution fails after 3 s
        host.namespace.set_sysctl(f"net.ipv4.conf.{NODE_INTERFACE}.arp_ignore", 0)
        host.namespace.add_addresses(NODE_INTERFACE, f"{host.addresses[1]}/64")


def test_the_routers_rules_can_be_loaded_again_and_divert_no_returned_packet():
    def read_configuration():
        configure_router(network.router)
        return network.router.run_command("sh", "-ec", "nft list ruleset; ip -4 rule; ip -6 rule")

    with Network(0) as network:
        assert read_configuration() == read_configuration()
        for address, gateway, client in zip(SERVICE_ADDRESSES, network.filter.addresses,
                                            WORKSTATION_ADDRESSES):
            network.router.run_ip(f"route add {address} via {gateway} table 100")
            query = ("ip", "route", "get", address, "from", client, "iif")
            assert f"via {gateway}" in network.router.run_command(*query, "clients")
            assert "unreachable" in try_command(network.router, *query, "filters").stderr
            network.router.run_ip(f"route add {address} dev servers table 200")
            network.router.run_command("ip", "-6" if ":" in address else "-4", "rule", "add",
                                       "priority", 1000, "table", 200)
            assert "dev servers table 200" in network.router.run_command(*query, "filters")


def test_a_filter_announces_what_its_file_says_and_a_restoration_undoes_no_withdrawal(tmp_path):
    def run_action(*arguments, **options):
        result = run_syntick("filter", *arguments, "--config", config_path, **options)
        routes = run_command("ip", "-Numeric", "route", "show", "table", "all").stdout
        return re.findall(rf"(\S+) (?:dev lo )?table {ANNOUNCEMENT_TABLE} ", routes), result.stderr

    config_path = tmp_path / "filter.toml"
    with Network(0) as network, network.filter.namespace.enter():
        for keys, expected_error in [({}, "announce_table"), ({"announce_table": 254}, "Linux's own"),
                                     ({"announce_table": 100, "announce_address": "x"}, "announce_address")]:
            write_config(config_path, service=SERVICES, **keys)
            addresses, error = run_action("announce", expected_code=2)
            assert addresses == [] and expected_error in error
        write_config(config_path, service=[*SERVICES, "192.0.2.1:81"], announce_table=ANNOUNCEMENT_TABLE)
        assert run_action("announce", "--restore")[0] == list(SERVICE_ADDRESSES)
        write_config(config_path, service=SERVICES, announce_table=ANNOUNCEMENT_TABLE,
                     announce_address="198.18.254.1")
        assert run_action("withdraw")[0] == run_action("announce", "--restore")[0] == []
        assert run_action("announce")[0] == ["198.18.254.1"]
