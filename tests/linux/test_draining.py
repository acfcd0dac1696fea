"""`syntick server drain`, `resume` and `announce_table` (docs/draining.md)."""

import contextlib
import json
import signal
import socket
import subprocess
import time

import pytest
from scapy.layers.inet import IP
from scapy.layers.inet6 import IPv6

from harness.clock import FakeClock
from harness.launcher import Launcher
from linux.fleet import write_bird_files
from linux.router import start_bird
from support.kernel_host import (SERVICE_PORT, SERVICES, Application, check_echo, close_listener,
                                 receive_exactly)
from support.linux_clients import SAVE_SYN, ClientStream
from support.peer_fleet import SERVICE_ADDRESSES, PeerFleet, check_sessions
from support.processes import SYNTICK, run_syntick
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root

TABLE = 100
TCP_SAVED_SYN = 28
KEYRING_TIMEOUT_S = 30
LISTENER_TIMEOUT_S = 15
ROUTER_CONFIGURATION = """
log stderr all;
router id 198.18.100.254;
protocol device {}
protocol bgp { local as 64512; neighbor range 198.18.0.0/16 as 64513; dynamic name "server"; direct;
               ipv4 { import all; export none; }; ipv6 { import all; export none; }; }
protocol kernel { merge paths on; ipv4 { export all; }; }
protocol kernel { merge paths on; ipv6 { export all; }; }
"""


@pytest.fixture
def create_fleet(nodes, keyring_path):
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(PeerFleet(nodes, keyring_path, **options))
        nodes.stop_nodes()


@pytest.fixture
def lone_fleet(create_fleet):
    """One server without `peer`, which is not started."""
    fleet = create_fleet(server_count=1)
    fleet.options |= {"peer": [], "announce_table": TABLE}
    return fleet


def list_announced(server):
    output = server.namespace.run_command("ip", "-json", "-Numeric", "route", "show", "table", "all")
    return [route["dst"] for route in json.loads(output) if route.get("table") == str(TABLE)]


def wait_until_announced(server, expected=SERVICE_ADDRESSES, **options):
    wait_until(lambda: list_announced(server) == expected, f"the routes {expected}", **options)


def start_drain(fleet, server):
    drain = subprocess.Popen(server.namespace.wrap_command(SYNTICK, "server", "drain"), text=True,
                             stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    fleet.enter_context(drain)
    fleet.callback(drain.kill)
    assert drain.stderr.readline().startswith("draining")
    return drain


def check_drained(drain):
    assert drain.wait(TIMEOUT_S) == 0
    assert drain.stdout.read() == "drained: no session remains; the route is withdrawn\n"


def check_refused(fleet):
    for service in SERVICES:
        with pytest.raises(ConnectionRefusedError):
            fleet.connect(service)


def close_sessions(sessions):
    for session in sessions:
        session.close()


@pytest.mark.parametrize("options", [{}, pytest.param({"syn_cookies": "always", "xdp": True},
                                                      marks=pytest.mark.slow)], ids=["auto", "xdp"])
def test_without_peers_a_drain_refuses_clients_and_keeps_the_route_for_its_sessions(lone_fleet, options):
    [server] = lone_fleet.servers
    if options:
        server.enable_xdp()
    server.start_daemon(**options)
    wait_until(server.is_ready, "a ready server")
    sessions = lone_fleet.open_sessions(4)
    wait_until_announced(server)

    result = server.run_syntick("server", "drain", "--timeout", 1, expected_code=1)
    assert "refuses its share" in result.stderr and "4 sessions and 2 announced addresses" in result.stderr
    check_refused(lone_fleet)
    assert server.get_status()["draining"] and server.is_ready()
    # Neither a saved ruleset nor a reload of the firewall affects it.
    assert "drain" not in server.namespace.run_command("nft", "list ruleset")
    server.namespace.run_command("nft", "flush ruleset")
    server.kill_daemon()
    check_refused(lone_fleet)
    server.start_daemon(**options)
    wait_until(server.is_ready, "a ready server")
    check_refused(lone_fleet)
    check_sessions(sessions)
    assert list_announced(server) == SERVICE_ADDRESSES

    drain = start_drain(lone_fleet, server)
    close_sessions(sessions[::2])
    wait_until_announced(server, SERVICE_ADDRESSES[1:])
    assert drain.poll() is None
    close_sessions(sessions)
    check_drained(drain)
    assert list_announced(server) == []

    assert server.run_syntick("server", "resume").stdout == "resumed\n"
    lone_fleet.open_sessions(2)
    wait_until_announced(server)
    assert server.run_syntick("server", "resume").stdout == "not draining\n"


@pytest.mark.parametrize("service", SERVICES)
def test_a_late_copy_of_a_syn_ends_no_session_of_a_draining_server(lone_fleet, service):
    [server] = lone_fleet.servers
    server.namespace.run_command("nft", """table inet host { chain input { type filter hook input priority 0;
        ct state established accept; iifname eth0 tcp flags != syn drop; }; }""")
    server.replace_listener()
    server.listener.setsockopt(*SAVE_SYN)
    server.start_daemon()
    wait_until(server.is_ready, "a ready server")
    client = lone_fleet.connect(service)
    client.send(b"x")
    while (accepted := server.listener.accept())[1][1] != client.getsockname()[1]:
        accepted[0].close()
    connection = lone_fleet.enter_context(accepted[0])
    connection.settimeout(TIMEOUT_S)
    start_drain(lone_fleet, server)
    syn = (IPv6 if client.family == socket.AF_INET6 else IP)(
        connection.getsockopt(socket.IPPROTO_TCP, TCP_SAVED_SYN, 256))
    del syn["TCP"].chksum  # a veth leaves it unfinished
    with lone_fleet.clients.create_socket(client.family, socket.SOCK_RAW, socket.IPPROTO_RAW) as sender:
        sender.sendto(bytes(syn), (syn.dst, 0))
    check_refused(lone_fleet)  # after the copy
    assert " CLOSE " not in server.namespace.run_command(
        "conntrack", "--dump", "--proto", "tcp", "--sport", client.getsockname()[1])
    client.send(b"y")
    assert receive_exactly(connection, 2) == b"xy"


def test_resume_ends_a_waiting_drain_with_an_error(lone_fleet):
    [server] = lone_fleet.servers
    assert "start or restart it" in server.run_syntick("server", "drain", expected_code=1).stderr
    server.start_daemon()
    wait_until(server.is_ready, "a ready server")
    sessions = lone_fleet.open_sessions(2)
    drain = start_drain(lone_fleet, server)
    server.run_syntick("server", "resume")
    assert drain.wait(TIMEOUT_S) == 1 and "ended the drain" in drain.stderr.read()
    check_sessions(sessions + lone_fleet.open_sessions(2))


def test_with_peers_a_drain_withdraws_at_once_and_refuses_nobody(create_fleet):
    fleet = create_fleet(server_count=2)
    draining, other = fleet.servers
    fleet.set_next_hops(draining)
    fleet.start_daemons(announce_table=TABLE)
    sessions = fleet.open_sessions(10)
    wait_until_announced(draining)
    wait_until(lambda: draining.get_peer(other)["has_route"], "the other server's route")
    drain = start_drain(fleet, draining)
    assert list_announced(draining) == []

    # The router has not acted yet.
    new_sessions = fleet.open_sessions(20)
    assert (len(draining.application.peers), len(other.application.peers)) == (10, 20)
    fleet.set_next_hops(other)
    check_sessions(sessions + new_sessions)
    assert drain.poll() is None
    close_sessions(sessions)
    check_drained(drain)
    check_sessions(new_sessions)


def test_servers_that_all_drain_keep_a_route_for_their_sessions(create_fleet):
    fleet = create_fleet(server_count=2)
    first, last = fleet.servers
    fleet.start_daemons(announce_table=TABLE)
    fleet.set_next_hops(first)
    sessions = fleet.open_sessions(2)
    wait_until(lambda: first.get_peer(last)["has_route"], "the other server's route")
    drain = start_drain(fleet, first)
    wait_until_announced(first, [])
    last.run_syntick("server", "drain")
    wait_until_announced(first)
    close_sessions(sessions)
    check_drained(drain)


def test_the_last_server_serves_new_clients_although_it_is_draining(create_fleet):
    fleet = create_fleet(server_count=2)
    fleet.start_daemons()
    for server in fleet.servers:
        assert "withdraw the route now" in server.run_syntick("server", "drain").stdout
    fleet.open_sessions(10)


@pytest.mark.slow
def test_no_fault_of_syntick_withdraws_a_server(lone_fleet):
    [server] = lone_fleet.servers
    server.start_daemon()
    wait_until_announced(server)
    server.namespace.run_command("ip", "route", "flush", "table", TABLE)  # as systemd-networkd does
    wait_until_announced(server)
    server.node.stop(signal.SIGTERM)
    assert list_announced(server) == SERVICE_ADDRESSES

    server.namespace.set_sysctl("net.ipv4.tcp_syncookies", 0)
    server.start_daemon()
    time.sleep(LISTENER_TIMEOUT_S + 2)
    assert not server.is_ready() and "withdrew" not in server.node.read_log()
    server.run_syntick("server", "detach", "--force", "--interface", "eth0")
    server.node.process.wait(TIMEOUT_S)
    assert list_announced(server) == SERVICE_ADDRESSES


@pytest.mark.slow
def test_a_route_follows_the_listener_also_behind_redirect(lone_fleet):
    [server] = lone_fleet.servers
    server.namespace.run_command("nft", f"""table inet host {{ chain prerouting {{
        type nat hook prerouting priority dstnat; tcp dport {SERVICE_PORT} redirect to :8443; }}; }}""")
    server.replace_listener(8443)
    Application(server.listener, "echo")
    server.start_daemon()
    wait_until_announced(server)
    time.sleep(LISTENER_TIMEOUT_S + 2)
    assert "withdrew" not in server.node.read_log()

    sessions = lone_fleet.open_sessions(2)
    close_listener(server.listener)
    time.sleep(LISTENER_TIMEOUT_S + 2)
    assert list_announced(server) == SERVICE_ADDRESSES
    close_sessions(sessions)
    wait_until_announced(server, [])


@pytest.mark.slow
@pytest.mark.parametrize("gets_keyring", [True, False])
def test_a_booted_server_waits_for_its_keyring_for_a_limited_time(lone_fleet, tmp_path, gets_keyring):
    [server] = lone_fleet.servers
    start_s = time.monotonic()
    server.start_daemon(keyring=str(keyring_path := tmp_path / "late.toml"))
    time.sleep(8)
    assert list_announced(server) == []
    if gets_keyring:
        lone_fleet.keyring_path.rename(keyring_path)
    wait_until_announced(server, timeout_s=KEYRING_TIMEOUT_S + TIMEOUT_S)
    assert (time.monotonic() - start_s < KEYRING_TIMEOUT_S) == gets_keyring
    assert "the route is withdrawn" in server.run_syntick("server", "drain").stdout


@pytest.mark.slow
def test_a_server_with_a_wrong_clock_leaves_the_path_while_a_peer_takes_clients(create_fleet, tmp_path):
    fleet = create_fleet()
    fleet.options["announce_table"] = TABLE
    server, *peers = fleet.servers
    clock = FakeClock(tmp_path / "clock")
    for member in fleet.servers:
        member.start_daemon(clock.environment if member is server else None)
    for member in fleet.servers:
        wait_until_announced(member)
    fleet.set_next_hops(server)
    sessions = fleet.open_sessions(4)
    clock.set_offset(300)
    wait_until_announced(server, [])
    wait_until(lambda: "clock differs" in "".join(server.get_directory()["problems"]), "the problem")
    fleet.set_next_hops(*peers)
    check_sessions(sessions)
    assert [list_announced(peer) for peer in peers] == [SERVICE_ADDRESSES] * 2
    for peer in peers:
        close_listener(peer.listener)
    wait_until_announced(server)


@pytest.mark.slow
def test_a_server_without_a_keyring_leaves_the_path_while_a_peer_takes_clients(create_fleet, tmp_path):
    fleet = create_fleet(server_count=2)
    fleet.start_daemons(announce_table=TABLE)
    server, peer = fleet.servers
    wait_until_announced(server)
    server.node.stop()
    server.start_daemon(keyring=str(tmp_path / "missing.toml"))
    wait_until_announced(server, [])
    peer.run_syntick("server", "drain")
    wait_until_announced(server, timeout_s=KEYRING_TIMEOUT_S + TIMEOUT_S)


def test_a_table_of_linux_is_refused():
    result = run_syntick("server", "--interface", "eth0", "--service", SERVICES[0], "--announce-table", 254,
                         expected_code=2)
    assert "one of Linux's own" in result.stderr


@pytest.mark.slow
def test_behind_bird_with_plain_ecmp_nobody_notices_a_drain_of_every_server(create_fleet, tmp_path_factory):
    def wait_for_next_hops(count):
        for family, address in zip(("-4", "-6"), SERVICE_ADDRESSES):
            wait_until(lambda: fleet.router.run_command("ip", family, "route", "show", address).count("via")
                       == count, f"{count} next hops")

    def run_client(service):
        with fleet.connect(service) as session:
            for _ in range(5):
                check_echo(session)
                time.sleep(0.2)

    fleet = create_fleet()
    fleet.router.run_ip(*(f"route delete {address}" for address in SERVICE_ADDRESSES))
    directory = tmp_path_factory.mktemp("b")  # the path of a Unix socket must be short
    launcher = fleet.enter_context(Launcher(directory))
    (directory / "bird.conf").write_text(ROUTER_CONFIGURATION)
    start_bird(launcher, "router", fleet.router, directory / "bird.conf")
    for index, server in enumerate(fleet.servers):
        (path := directory / str(index)).mkdir()
        write_bird_files(path, f"198.18.{index + 1}.254", server.addresses[1])
        start_bird(launcher, f"server{index}", server.namespace, path / "node-bird.conf")
    fleet.start_daemons(announce_table=TABLE)
    wait_for_next_hops(3)

    with ClientStream(run_client, 40) as clients:
        for server in fleet.servers:
            clients.wait_for_new_clients()
            drain = start_drain(fleet, server)
            wait_for_next_hops(2)
            check_drained(drain)
            old_count = len(server.application.peers)
            clients.wait_for_new_clients()
            assert len(server.application.peers) == old_count
            server.run_syntick("server", "resume")
            wait_for_next_hops(3)
            wait_until(lambda: len(server.application.peers) > old_count + 5, "its share of the clients")
    assert fleet.count_connections() == len(clients.results)
    assert all(server.count_packets("forwarded") for server in fleet.servers)
