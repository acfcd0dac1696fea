"""A server without its programs resets no session that the router sends to it (docs/draining.md)."""

import json

import pytest

from harness.namespace import add_veth
from harness.subnets import configure_subnet
from support.kernel_host import INTERFACE, SERVICE_PORT, SERVICES, close_listener
from support.peer_fleet import PeerFleet, PeerServer, check_sessions
from support.routed_host import load_ruleset
from support.waiting import wait_until

pytestmark = pytest.mark.root


@pytest.fixture
def fleet(nodes, keyring_path):
    with PeerFleet(nodes, keyring_path, server_count=2) as fleet:
        yield fleet
        nodes.stop_nodes()


def run_guard(server, **options):
    server.write_options(**options)
    return server.run_syntick("server", "guard", "--config", server.config_path).stdout


def count_guard_rules(server):
    objects = json.loads(server.namespace.run_command("nft", "--json", "list", "ruleset"))["nftables"]
    return sum(item.get("rule", {}).get("table") == "syntick_guard" for item in objects)


def count_sent_resets(server):
    output = (server.container or server.namespace).run_command("nstat", "-asz", "--json", "TcpOutRsts")
    return json.loads(output)["kernel"]["TcpOutRsts"]


def send_requests_to_stock_linux(fleet, server, sessions):
    """Each client retransmits only if the answer to its first transmission has not reached it."""
    expected_count = count_sent_resets(server) + 2 * len(sessions)
    fleet.set_next_hops(server)
    for session in sessions:
        session.sendall(b"x")
    wait_until(lambda: count_sent_resets(server) >= expected_count, "the dropped resets")


@pytest.mark.parametrize("translate_port", [None, PeerServer.redirect_port, PeerServer.publish_port])
def test_a_booted_server_that_is_still_routed_resets_no_client(fleet, translate_port):
    booted, owner = fleet.servers
    owner.start_daemon(syn_cookies="always")
    wait_until(owner.is_ready, "a ready server")
    fleet.set_next_hops(owner)
    sessions = fleet.open_sessions(2)
    if not translate_port:
        # No server has these clients' connections, as if a filter had answered their SYNs.
        load_ruleset(fleet.router, f"""table inet loss {{ chain forward {{ type filter hook forward priority 0
            tcp dport {SERVICE_PORT} tcp flags == ack drop; }}; }}""")
        sessions += [fleet.connect(service) for service in SERVICES]
    if translate_port:
        translate_port(booted)
    run_guard(booted)
    send_requests_to_stock_linux(fleet, booted, sessions)
    booted.start_daemon()
    assert [session.recv(1) for session in sessions] == [b"x"] * len(sessions)
    wait_until(lambda: count_guard_rules(booted) == 0, "the guard's removal")
    assert run_guard(booted).startswith("not guarded")


@pytest.mark.parametrize("is_process_down", [False, True], ids=["running", "down"])
def test_a_server_whose_interface_is_recreated_resets_no_session(fleet, is_process_down):
    fleet.start_daemons()
    server, owner = fleet.servers
    fleet.set_next_hops(server)
    own_sessions = fleet.open_sessions(2)
    fleet.set_next_hops(owner)
    sessions = fleet.open_sessions(2)
    if is_process_down:
        server.kill_daemon()
    server.namespace.run_ip(f"link delete {INTERFACE}")
    if is_process_down:
        run_guard(server)  # as the unit does before each start
    wait_until(lambda: count_guard_rules(server) == 2, "the guard")
    if not is_process_down:
        server.kill_daemon()
    add_veth(fleet.router, server.router_interface, server.namespace, INTERFACE)
    configure_subnet(1, server.namespace, INTERFACE, fleet.router, server.router_interface)
    send_requests_to_stock_linux(fleet, server, sessions)
    check_sessions(own_sessions)
    server.start_daemon()
    assert [session.recv(1) for session in sessions] == [b"x"] * 2
    fleet.set_next_hops(owner)
    check_sessions(own_sessions)


def test_a_guarded_host_serves_and_refuses_clients_and_detach_removes_the_guard(fleet):
    server = fleet.servers[0]
    fleet.set_next_hops(server)
    run_guard(server, service=[f"192.0.2.{index}:1000-2000" for index in range(256)])
    assert count_guard_rules(server) == 256
    run_guard(server)
    assert count_guard_rules(server) == 2
    fleet.open_sessions(2)
    close_listener(server.listener)
    for service in SERVICES:
        with pytest.raises(ConnectionRefusedError):
            fleet.connect(service)
    server.run_syntick("server", "detach", "--interface", INTERFACE)
    assert count_guard_rules(server) == 0


def test_a_refused_detach_keeps_the_guard(fleet):
    fleet.start_daemons()
    server, owner = fleet.servers
    fleet.set_next_hops(owner)
    sessions = fleet.open_sessions(2)
    fleet.set_next_hops(server)
    check_sessions(sessions)
    server.kill_daemon()
    run_guard(server, interface=[INTERFACE, "eth1"])  # which has no programs
    result = server.run_syntick("server", "detach", "--interface", INTERFACE, expected_code=1)
    assert "2 moved sessions" in result.stderr
    assert count_guard_rules(server) == 2
    server.run_syntick("server", "detach", "--interface", INTERFACE, "--force")
    assert count_guard_rules(server) == 0
