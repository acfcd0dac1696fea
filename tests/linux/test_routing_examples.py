"""The files of packaging/examples/routing, with BIRD."""

import collections
import contextlib
import random
import runpy
import signal
import socket
import struct
import time

import pytest

from harness.admin import DEFAULT_ADMIN_PORT
from harness.host import get_binary
from harness.launcher import Launcher
from harness.namespace import Namespace, add_veth
from harness.waiting import TIMEOUT_S, wait_until
from linux.fleet import SERVICE_ROUTE, Fleet, Server
from linux.network import NODE_INTERFACE, SERVICE_ADDRESSES, Network
from linux.router import EXAMPLE_DIRECTORY, SYNC_SERVER_GROUPS, Router
from linux.sessions import Sessions
from support.echo_fleet import (EchoFleet, EchoServer, flap_carrier, get_bucket_gateways, get_moved_gateways,
                                read_log, run_in_namespace)
from support.known_issues import BrokenPromiseError, check_promise, parametrize_trigger

pytestmark = [pytest.mark.root, pytest.mark.slow]

BUCKET_COUNT = 4096
# Beyond the 15 s of service-route and the 20 s that sync-server-groups waits after its start.
WITHDRAWAL_TIME_S = 22
SETTLE_TIME_S = 6  # of a new group


@pytest.fixture
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("r")  # the path of a Unix socket must be short


@pytest.fixture
def launcher(tmp_path):
    with Launcher(tmp_path) as launcher:
        yield launcher


@pytest.fixture
def network():
    with Network(4) as network:
        yield network


@pytest.fixture
def fleet(network, launcher, directory):
    fleet = Fleet(network, launcher, directory, filter_arguments=())
    fleet.create_keyring()
    for node in fleet.nodes:
        node.wait_until_ready()
    wait_until(lambda: fleet.router.count_bgp_sessions() == len(fleet.nodes), "every BGP session is up")
    return fleet


@pytest.fixture
def echo_fleet(network, launcher, directory):
    with EchoFleet(network, launcher, directory) as fleet:
        yield fleet


def test_no_fault_of_syntick_or_bird_moves_a_session(network, launcher, fleet):
    router, servers = fleet.router, fleet.servers
    router.wait_for_group_size(len(servers))
    old_gateways = get_bucket_gateways(router)
    sessions = Sessions(network.workstation.namespace, 25)

    launcher.kill_process(servers[0].daemon)
    launcher.kill_process(servers[0].route_watcher)
    # Without its daemon and its configuration file, this cannot learn the services.
    servers[0].start_process("route", SERVICE_ROUTE, "watch", "127.0.0.1", DEFAULT_ADMIN_PORT)
    servers[1].daemon.send_signal(signal.SIGSTOP)
    servers[1].host.namespace.set_sysctl("net.ipv4.tcp_ecn", 0)
    servers[2].host.namespace.run_command(get_binary("syntick"), "server", "detach", "--force",
                                          "--interface", NODE_INTERFACE)
    launcher.stop_process(servers[2].bird)
    launcher.stop_process(servers[3].daemon)
    servers[3].arguments = (f"--service={SERVICE_ADDRESSES[0]}:81",)  # has no listener
    servers[3].start_daemon()
    time.sleep(WITHDRAWAL_TIME_S)
    assert get_bucket_gateways(router) == old_gateways
    assert "198.18.1.3 has no BGP session" in read_log(launcher, "router-groups")
    assert "leaving the route as it is" in read_log(launcher, "server1-route")

    servers[0].start_daemon()
    servers[1].daemon.send_signal(signal.SIGCONT)
    servers[2].start_bird()
    wait_until(lambda: router.count_bgp_sessions() == len(fleet.nodes), "every BGP session is up")
    time.sleep(3)
    assert get_bucket_gateways(router) == old_gateways
    assert sessions.finish_sessions().errors == []

    sessions = Sessions(network.workstation.namespace, 25)
    flap_carrier(network, router)
    router.wait_for_group_size(len(servers))
    # Without a carrier the router refuses new connections.
    assert [error for error in sessions.finish_sessions().errors if "Connect call failed" not in error] == []


def test_a_route_goes_only_after_its_last_session(launcher, echo_fleet):
    fleet, router = echo_fleet, echo_fleet.router
    closing, draining = fleet.servers[:2]
    old_gateways = get_bucket_gateways(router)
    assert fleet.open_sessions(200).keys() == {server.name for server in fleet.servers}

    result = run_in_namespace(draining.host.namespace, SERVICE_ROUTE, "withdraw")
    assert result.returncode == 1
    assert f"would reset {len(fleet.sessions[draining.name])} sessions" in result.stderr
    closing.close_listener()
    drain = draining.start_process("drain", SERVICE_ROUTE, "drain")
    wait_until(lambda: "draining" in read_log(launcher, "server2-drain"), "the drain has started")
    assert fleet.open_sessions(100).keys() == {None, "server3", "server4"}
    fleet.keep_sessions_busy(WITHDRAWAL_TIME_S - 5)
    for server in (closing, draining):
        fleet.close_sessions(server, kept_count=1)
    fleet.keep_sessions_busy(5)
    assert get_bucket_gateways(router) == old_gateways

    for server in (closing, draining):
        fleet.close_sessions(server)
    launcher.wait_for_exit(drain)
    router.wait_for_group_size(2)
    assert get_moved_gateways(old_gateways, router) == {*closing.host.addresses, *draining.host.addresses}
    assert fleet.open_sessions(50).keys() == {"server3", "server4"}
    assert router.namespace.run_command(*router.filter_route, "status", "198.18.1.2", "198.18.1.3") == (
        "198.18.1.2 withdrawn\n198.18.1.3 in_path\n")
    assert "withdrew 192.0.2.1, 2001:db8::1: no session" in read_log(launcher, "server1-route")
    assert "drained: the last" in read_log(launcher, "server2-drain") + read_log(launcher, "server2-route")
    assert "removed 2001:db8:1::2: the server withdrew its route" in read_log(launcher, "router-groups")

    closing.start_application()
    draining.host.namespace.run_command(SERVICE_ROUTE, "announce")
    router.wait_for_group_size(4)
    assert fleet.open_sessions(200).keys() == {server.name for server in fleet.servers}
    fleet.check_sessions()


def test_every_bucket_keeps_its_server_through_faults_of_the_router(network, launcher, echo_fleet):
    fleet, router = echo_fleet, echo_fleet.router
    fleet.open_sessions(200)

    def check_fault(apply_fault, server_count):
        old_gateways = get_bucket_gateways(router)
        time.sleep(1)  # sync-server-groups reads the buckets after it has changed a group
        apply_fault()
        router.wait_for_group_size(server_count)
        wait_until(lambda: router.count_bgp_sessions() == server_count, "every BGP session is up")
        fleet.keep_sessions_busy(2)
        assert get_bucket_gateways(router) == old_gateways

    def restart_daemons(is_reboot):
        launcher.stop_process(router.bird)
        launcher.wait_for_exit(router.group_synchronizer, expected_status=1)
        if is_reboot:
            network.router.run_ip("nexthop flush")
        router.start_daemons()

    check_fault(lambda: flap_carrier(network, router), 4)

    # The buckets of a dead host go to all others, which leaves a layout that no new group has.
    dead_server = fleet.servers[1]
    old_gateways = get_bucket_gateways(router)
    dead_server.host.namespace.run_command("tc", "qdisc", "add", "dev", NODE_INTERFACE, "root", "pfifo",
                                           "limit", 0)
    fleet.close_sessions(dead_server)
    router.wait_for_group_size(3)
    assert get_moved_gateways(old_gateways, router) == set(dead_server.host.addresses)
    assert "removed 198.18.1.2: no BGP session, and no answer" in read_log(launcher, "router-groups")

    check_fault(lambda: flap_carrier(network, router), 3)
    check_fault(lambda: restart_daemons(is_reboot=True), 3)
    check_fault(lambda: network.router.run_ip(f"route delete {SERVICE_ADDRESSES[0]}"), 3)
    check_fault(lambda: restart_daemons(is_reboot=False), 3)

    # Under load, a server that returns gets its share only on request.
    fleet.use_every_bucket()
    dead_server.host.namespace.run_command("tc", "qdisc", "delete", "dev", NODE_INTERFACE, "root")
    router.wait_for_group_size(4)
    fleet.check_sessions()
    wait_until(lambda: "unless you run --rebalance" in read_log(launcher, "router-groups"), "it has warned")
    network.router.run_command(SYNC_SERVER_GROUPS, router.control_socket, "--rebalance")
    counts = collections.Counter(get_bucket_gateways(router))
    assert len(counts) == 8 and all(abs(count - BUCKET_COUNT / 4) < 10 for count in counts.values())


def test_the_first_server_to_return_after_a_total_outage_gains_no_bucket(echo_fleet):
    router, servers = echo_fleet.router, echo_fleet.servers
    old_gateways = get_bucket_gateways(router)
    for server in servers:
        server.host.namespace.run_command(SERVICE_ROUTE, "withdraw")
    time.sleep(WITHDRAWAL_TIME_S - SETTLE_TIME_S)
    servers[0].host.namespace.run_command(SERVICE_ROUTE, "announce")
    time.sleep(5)
    assert get_bucket_gateways(router) == old_gateways


def announce_server(namespace, ipv4_address, ipv6_address, router_address):
    """Return a BGP session, without a hold timer, that has announced both service addresses."""
    def pack_message(kind, body):
        return b"\xff" * 16 + struct.pack("!HB", 19 + len(body), kind) + body

    def pack_attribute(flags, kind, value):
        return bytes([flags, kind, len(value)]) + value

    def pack_update(attribute, prefix=b""):
        origin, as_path = b"\0", struct.pack("!BBH", 2, 1, 64513)
        attributes = pack_attribute(0x40, 1, origin) + pack_attribute(0x40, 2, as_path) + attribute
        return pack_message(2, struct.pack("!HH", 0, len(attributes)) + attributes + prefix)

    ipv4, service4 = (socket.inet_aton(address) for address in (ipv4_address, SERVICE_ADDRESSES[0]))
    ipv6, service6 = (socket.inet_pton(socket.AF_INET6, address)
                      for address in (ipv6_address, SERVICE_ADDRESSES[1]))
    capabilities = b"".join(struct.pack("!BBBBHH", 2, 6, 1, 4, family, 1) for family in (1, 2))
    with namespace.enter():
        session = socket.create_connection((router_address, 179), TIMEOUT_S, (ipv4_address, 0))
    open_header = struct.pack("!BHH4sB", 4, 64513, 0, ipv4, len(capabilities))
    session.sendall(pack_message(1, open_header + capabilities) + pack_message(4, b""))
    session.recv(4096)
    session.sendall(pack_update(pack_attribute(0x40, 3, ipv4), b"\x20" + service4) + pack_update(
        pack_attribute(0x80, 14, struct.pack("!HBB16sBB16s", 2, 1, 16, ipv6, 0, 128, service6))))
    return session


def test_600_servers_share_the_buckets_and_keep_them(launcher, directory):
    addresses = [(f"198.18.{8 + index // 200}.{1 + index % 200}", f"2001:db8:1::1:{index:x}")
                 for index in range(600)]
    with contextlib.ExitStack() as stack:
        router_host, hosts = stack.enter_context(Namespace()), stack.enter_context(Namespace())
        add_veth(router_host, "servers", hosts, NODE_INTERFACE)
        add_veth(router_host, "filters", hosts, "unused")
        router_host.add_addresses("servers", "198.18.1.254/24", "198.18.11.254/22", "2001:db8:1::fe/64")
        hosts.add_addresses(NODE_INTERFACE, *(f"{address}/22" for address, _ in addresses))
        # Permanent entries stay out of the limit on neighbours, which all namespaces share.
        mac_address = hosts.get_mac_address(NODE_INTERFACE)
        router_host.run_ip(*(f"neighbour add {address} lladdr {mac_address} dev servers"
                             for pair in addresses for address in pair))
        router = Router(router_host, launcher, directory)
        router.configuration.write_text(
            router.configuration.read_text().replace("198.18.1.0/24", "198.18.8.0/22"))
        router.start_daemons()
        sessions = [stack.enter_context(announce_server(hosts, *pair, "198.18.11.254")) for pair in addresses]
        router.wait_for_group_size(600)
        counts = collections.Counter(get_bucket_gateways(router))
        assert len(counts) == 1200 and set(counts.values()) == {6, 7}

        for session in sessions[::6]:
            session.close()
        router.wait_for_group_size(500)
        old_gateways = get_bucket_gateways(router)
        assert counts.keys() - old_gateways == {address for pair in addresses[::6] for address in pair}

        time.sleep(1)
        hosts.run_ip(f"link set {NODE_INTERFACE} down")
        wait_until(lambda: not router.get_group_sizes(), "Linux has deleted the groups")
        hosts.run_ip(f"link set {NODE_INTERFACE} up")
        router.wait_for_group_size(500)
        assert get_bucket_gateways(router) == old_gateways


def test_the_router_alone_removes_a_filter_and_remembers_why(launcher, fleet):
    router, address = fleet.router, fleet.filter.host.addresses[0]

    def check_command(command, expected_state, expected_status=0):
        result = run_in_namespace(router.namespace, *router.filter_route, command, address)
        assert result.returncode == expected_status, result.stderr
        assert router.count_filter_routes() == 2 * (expected_state == "in_path")
        assert router.namespace.run_command(*router.filter_route, "status", address) == (
            f"{address} {expected_state}\n")

    check_command("status", "absent")
    check_command("restore", "absent", expected_status=1)
    for action in ("withdraw", "announce", "announce", "withdraw", "withdraw", "announce"):
        fleet.filter.host.namespace.run_command(SERVICE_ROUTE, action)
        router.wait_for_filter_route(is_expected=action == "announce")
    for command, expected_state in [("eject", "ejected"), ("eject", "ejected"), ("restore", "in_path"),
                                    ("eject", "ejected"), ("remove", "removed"), ("restore", "removed"),
                                    ("eject", "removed"), ("insert", "in_path"), ("remove", "removed")]:
        check_command(command, expected_state)
    assert read_log(launcher, "router-bird").count("Session to 198.18.1.1 added") == 1

    launcher.stop_process(router.bird)
    launcher.wait_for_exit(router.group_synchronizer, expected_status=1)
    router.start_daemons()
    wait_until(lambda: router.count_bgp_sessions() == len(fleet.nodes), "every BGP session is up")
    check_command("restore", "removed")
    check_command("insert", "in_path")

    result = run_in_namespace(router.namespace, *router.filter_route, "remove", "198.18.1.1")
    assert result.returncode == 1 and "route_address" in result.stderr
    launcher.kill_process(router.bird)  # leaves its routes in the kernel
    result = run_in_namespace(router.namespace, *router.filter_route, "remove", address)
    assert result.returncode == 1 and router.count_filter_routes() == 0


def test_the_example_inventory_leaves_no_insertion_pending_and_needs_one_host_to_remove(launcher, fleet):
    router = fleet.router
    router.wait_for_group_size(len(fleet.servers))
    launcher.stop_process(fleet.filter.bird)
    result = run_in_namespace(router.namespace, *fleet.get_syntick_command("insert"))
    assert result.returncode == 1 and "no BGP session" in result.stderr, result.stdout
    result = run_in_namespace(router.namespace, *router.filter_route, "insert", "198.18.2.1")
    assert result.returncode == 1 and "is absent; removed 198.18.2.1 again" in result.stderr
    fleet.filter.start_bird()
    wait_until(lambda: router.count_bgp_sessions() == len(fleet.nodes), "every BGP session is up")
    time.sleep(1)
    assert router.count_filter_routes() == 0
    assert "blackhole" not in fleet.filter.host.namespace.run_command("ip", "route", "show", "table", "all")

    script = fleet.ssh_path.read_text()
    for unreachable_host in ("filter1", "router"):
        fleet.insert_filter()
        fleet.ssh_path.write_text(script.replace(f"{unreachable_host}:", "unreachable:"))
        run_in_namespace(router.namespace, *fleet.get_syntick_command("remove"))
        router.wait_for_filter_route(is_expected=False)
        fleet.ssh_path.write_text(script)


def test_configure_router_can_be_repeated(network):
    def read_configuration():
        network.router.run_command(EXAMPLE_DIRECTORY / "configure-router")
        return network.router.run_command(
            "sh", "-ec", "nft list ruleset; for family in -4 -6; do ip $family rule; "
                         "ip $family route show table 102; done")

    configuration = read_configuration()
    assert configuration.count("iif filters lookup main") == 2 and read_configuration() == configuration


@pytest.mark.parametrize("uses_nexthop_objects", [False, True], ids=["multipath", "nexthop_group"])
def test_a_live_route_stays_until_its_servers_announce(network, launcher, directory, uses_nexthop_objects):
    for index, address in enumerate(SERVICE_ADDRESSES):
        gateways = dict(enumerate((host.addresses[index] for host in network.servers), start=10 * index + 1))
        target = " ".join(f"nexthop via {gateway}" for gateway in gateways.values())
        if uses_nexthop_objects:
            network.router.run_ip(
                *(f"nexthop add id {key} via {gateway} dev servers" for key, gateway in gateways.items()),
                f"nexthop add id {100 + index} group {'/'.join(map(str, gateways))}")
            target = f"nhid {100 + index}"
        network.router.run_ip(f"route add {address} metric 32 {target}")
    router = Router(network.router, launcher, directory)
    router.start_daemons()
    servers = [Server(f"server{index + 1}", "server", host, launcher, directory)
               for index, host in enumerate(network.servers)]
    for server in servers:
        server.host.namespace.run_command(EXAMPLE_DIRECTORY / "configure-server")
    servers[0].host.namespace.run_command(SERVICE_ROUTE, "announce")
    wait_until(lambda: "until 198.18.1.2, 198.18.1.3, 198.18.1.4" in read_log(launcher, "router-groups"))
    time.sleep(SETTLE_TIME_S + 1)
    assert "routed to group" not in read_log(launcher, "router-groups")

    for server in servers[1:]:
        server.host.namespace.run_command(SERVICE_ROUTE, "announce")
    wait_until(lambda: read_log(launcher, "router-groups").count("routed to group") == 2)
    assert list(collections.Counter(get_bucket_gateways(router)).values()) == [BUCKET_COUNT // 4] * 8
    for address in SERVICE_ADDRESSES:
        assert " nhid 10000" in network.router.run_command("ip", "route", "get", "fibmatch", address)


def test_a_server_without_a_keyring_is_announced_after_the_timeout(network, launcher, directory):
    server = EchoServer("server1", "server", network.servers[0], launcher, directory)
    server.start_application()
    server.start_daemon()
    start_s = time.monotonic()
    server.start_process("route", SERVICE_ROUTE, "watch", server.host.addresses[0], DEFAULT_ADMIN_PORT,
                         "--keyring-timeout", 3)
    wait_until(lambda: "announced 192.0.2.1" in read_log(launcher, "server1-route"))
    server.close_listener()
    assert time.monotonic() - start_s >= 3 and "no keyring after 3 s" in read_log(launcher, "server1-route")


@pytest.mark.exclusive
@pytest.mark.parametrize("run_length", [4, 1])
def test_a_fragmented_group_of_600_servers_is_restored_updated_and_rebalanced(run_length):
    """After rolling maintenance, every member is newer than the group, and has its buckets in many runs."""
    script = runpy.run_path(SYNC_SERVER_GROUPS)
    read_kernel = script["Kernel"]
    paths = [(f"198.18.{1 + index // 250}.{1 + index % 250}", "servers") for index in range(600)]
    with Namespace() as router, Namespace() as hosts, router.enter():
        add_veth(router, "servers", hosts, NODE_INTERFACE)
        router.add_addresses("servers", "198.18.0.1/16")
        router.set_sysctl("net.ipv4.nexthop_compat_mode", 0)
        group_id = None
        for _ in range(3):
            group_id = read_kernel().write_group(group_id, [], [(path, 1) for path in paths])
        assert read_kernel().get_members(group_id).keys() == set(paths)
        assert len(router.run_command("ip", "nexthop", "show").splitlines()) == len(paths) + 1

        router.run_ip("link set servers down", "link set servers up")
        wait_until(lambda: "state UP" in router.run_ip("link show servers"), "the carrier")
        run_paths = paths + random.choices(paths[1:], k=BUCKET_COUNT // run_length - len(paths))
        saved_paths = [path for path in run_paths for _ in range(run_length)]
        group_id = read_kernel().restore_group(saved_paths)
        restored_paths = read_kernel().read_bucket_paths(group_id)
        assert restored_paths == saved_paths

        members = read_kernel().get_members(group_id)
        del members[dead_path := restored_paths[-1]]
        read_kernel().write_group(group_id, sum(members.values(), []), [])
        new_paths = read_kernel().read_bucket_paths(group_id)
        assert {old for old, new in zip(restored_paths, new_paths) if old != new} == {dead_path}

        router.run_ip(f"route add {SERVICE_ADDRESSES[0]} nhid {group_id}")
        script["rebalance_group"](f"{SERVICE_ADDRESSES[0]}/32", {})
        counts = collections.Counter(read_kernel().read_bucket_paths(group_id))
        # Linux rounds the share of a server's two member ranges, so 6.8 becomes 5 to 7, or 6 to 8.
        assert counts.keys() == members.keys() and max(counts.values()) - min(counts.values()) <= 2


@parametrize_trigger("had_traffic", BrokenPromiseError, "R9: a used bucket may have a silent session")
def test_a_server_that_joins_a_quiet_address_gets_buckets(had_traffic):
    read_kernel = runpy.run_path(SYNC_SERVER_GROUPS)["Kernel"]
    old_path, new_path = ("198.18.0.2", "servers"), ("198.18.0.3", "servers")
    with Namespace() as router, Namespace() as hosts, router.enter():
        add_veth(router, "servers", hosts, NODE_INTERFACE)
        router.add_addresses("servers", "198.18.0.1/24")
        wait_until(lambda: "state UP" in router.run_ip("link show servers"), "the carrier")
        router.set_sysctl("net.ipv4.fib_multipath_hash_policy", 1)
        group_id = read_kernel().write_group(None, [], [(old_path, 1)])
        router.run_ip(f"route add {SERVICE_ADDRESSES[0]} nhid {group_id}")
        if had_traffic:
            with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp_socket:
                for port in range(1, 65536):
                    udp_socket.connect((SERVICE_ADDRESSES[0], port))  # a route lookup counts as a packet
        read_kernel().write_group(group_id, read_kernel().get_members(group_id)[old_path], [(new_path, 1)])
        bucket_count = read_kernel().read_bucket_paths(group_id).count(new_path)
    check_promise(bucket_count > BUCKET_COUNT / 4, f"the server has {bucket_count} buckets")
