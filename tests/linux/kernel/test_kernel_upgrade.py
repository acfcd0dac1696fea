"""A fleet of the released version upgrades under load, one node at a time."""

import itertools

import pytest

from harness.namespace import add_veth
from support.kernel_host import GREETING, INTERFACE, SERVICES, Application, check_echo, receive_exactly
from support.linux_clients import ClientStream, get_tcp_info, make_mss_option, make_scale_option, run_clients
from support.processes import SYNTICK, run_command
from support.release import get_released_syntick
from support.routed_host import SERVICE_ADDRESSES, configure_subnet, get_subnet_addresses
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.slow]

SECOND_SERVER_SUBNET = 5


@pytest.fixture
def released_syntick():
    return get_released_syntick()


@pytest.fixture
def keyring_path(released_syntick, tmp_path):
    """The release's, in the middle of a rotation."""
    path = tmp_path / "keyring.toml"
    for step in ("init", "stage", "activate"):
        run_command(released_syntick, "keys", step, "--keyring", path)
    return path


def add_second_server(testbed):
    """Return its namespace. The gateway hashes each connection to one of the two."""
    server = testbed.create_namespace()
    add_veth(server, INTERFACE, testbed.gateway, "server2")
    configure_subnet(SECOND_SERVER_SUBNET, server, INTERFACE, testbed.gateway, "server2")
    server.add_addresses("lo", *SERVICE_ADDRESSES)
    for family, address, next_hop in zip(("ipv4", "ipv6"), SERVICE_ADDRESSES,
                                         get_subnet_addresses(SECOND_SERVER_SUBNET)):
        # Policy 3 hashes the headers' fields. Policy 1 would reuse the random hash of a client's socket.
        testbed.gateway.set_sysctl(f"net.{family}.fib_multipath_hash_policy", 3)
        testbed.gateway.set_sysctl(f"net.{family}.fib_multipath_hash_fields", 0x37)
        testbed.gateway.run_ip(f"route add {address} nexthop via {address} dev {INTERFACE} "
                               f"nexthop via {next_hop}")
    return server


@pytest.mark.parametrize("mode", ["auto", "filter"])
def test_fleet_upgrades_under_load_without_a_failed_connection(testbed, released_syntick):
    servers = [testbed.server, add_second_server(testbed)]
    applications = [testbed.start_application(namespace=server) for server in servers]
    nodes = []
    for server in servers:
        with server.enter():
            nodes.append(testbed.start_server(program=released_syntick))
    if testbed.mode == "filter":
        testbed.start_filter(program=released_syntick)
        testbed.insert_filter()
    sessions = run_clients(testbed.connect, 10)

    with testbed.run_flood(1000), ClientStream(testbed.request_echo, 300) as clients:
        for server, node in zip(servers, nodes):
            clients.wait_for_new_clients(200)
            node.stop()
            with server.enter():
                testbed.start_server()
        clients.wait_for_new_clients(200)
        if testbed.mode == "filter":
            testbed.remove_filter()
            testbed.filter_node.stop()
            clients.wait_for_new_clients(200)
            testbed.start_filter()
            testbed.insert_filter()
            clients.wait_for_new_clients(200)
    for session in sessions:
        check_echo(session)
    assert all(len(application.peers) > 100 for application in applications)


@pytest.mark.parametrize("mode", ["auto"])
def test_released_filter_cookie_keeps_its_options(testbed, released_syntick):
    testbed.clients.set_sysctl("net.ipv4.tcp_rmem", f"4096 131072 {1 << 30}")
    listener = testbed.create_listener()
    testbed.start_syntick()
    testbed.start_filter(program=released_syntick)
    testbed.insert_filter()
    for has_timestamps, has_sack in itertools.product([1, 0], repeat=2):
        testbed.clients.set_sysctl("net.ipv4.tcp_timestamps", has_timestamps)
        testbed.clients.set_sysctl("net.ipv4.tcp_sack", has_sack)
        for service, scale, mss in itertools.product(SERVICES, range(15), [1220, 1400]):
            client = testbed.connect(service, options=[make_scale_option(scale), make_mss_option(mss)])
            with listener.accept()[0] as connection:
                client_info, server_info = get_tcp_info(client), get_tcp_info(connection)
            assert server_info.send_mss <= mss
            assert server_info.options == client_info.options
            # Without timestamps, a cookie may understate the scale.
            understatement = client_info.receive_scale - server_info.send_scale
            assert 0 <= understatement <= (0 if has_timestamps else 2)
    assert testbed.node.get_counters()["connections_accepted"] > 200  # of 240


@pytest.mark.parametrize("is_rollback", [False, True])
@pytest.mark.parametrize("mode", ["filter"])
def test_held_and_queued_completions_survive_a_change_of_release(testbed, is_rollback):
    """Their clients wait for a greeting, so only the server's maps remember them."""
    programs = [get_released_syntick(), SYNTICK][::-1 if is_rollback else 1]
    listener = testbed.create_listener(backlog=0)
    node = testbed.start_server(program=programs[0])
    testbed.start_filter()
    testbed.insert_filter()
    clients = [testbed.connect(service) for service in (SERVICES[0], *SERVICES)]
    wait_until(lambda: node.get_counters()["admission_decisions"]["server_full"] >= 4, "the held completions")
    node.stop()
    clients += map(testbed.connect, SERVICES)
    testbed.start_server(program=programs[1])
    application = Application(listener, "greeting")
    assert [receive_exactly(client, len(GREETING)) for client in clients] == [GREETING] * len(clients)
    assert len(application.peers) == len(clients)
