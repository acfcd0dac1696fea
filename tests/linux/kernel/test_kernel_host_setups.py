"""Hosts that limit connections, forward for others, route by policy, or change while the server runs."""

import contextlib
import signal
import socket
import subprocess
import threading
import time

import pytest

from harness.namespace import add_veth
from support.client_rate import select_client_rate
from support.daemons import reload_node, write_config
from support.kernel_host import INTERFACE, SERVICE_PORT, SERVICES, check_echo, get_family
from support.known_issues import BrokenPromiseError
from support.linux_clients import ClientStream, has_cookie
from support.packet_relay import DROP
from support.processes import run_syntick
from support.routed_host import (ALWAYS, AUTO, CLIENT_ADDRESSES, CONTAINER_SUBNET,
                                 SERVICE_ADDRESSES, STOCK, also_in_guest, configure_subnet,
                                 get_network_statistics, get_subnet_addresses, load_ruleset, without_cookies)
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root
with_own_cookies = pytest.mark.parametrize("mode", [STOCK, ALWAYS])

UPLINK_SUBNET = 5
UPLINK_ROUTERS = get_subnet_addresses(UPLINK_SUBNET, 254)


@also_in_guest
def test_firewall_sees_one_new_packet_for_each_connection(testbed):
    """Limits such as `ufw limit` count these packets, and reject the excess."""
    load_ruleset(testbed.server, "table inet host { chain rules { type filter hook input priority 0; "
                                 f"tcp dport {SERVICE_PORT} ct state new counter; }}; }}")
    testbed.start_application()
    testbed.start_syntick()
    testbed.check_issuer([testbed.request_echo(service, size=5000) for service in SERVICES * 3])
    assert f"packets {3 * len(SERVICES)} " in testbed.server.run_command("nft", "list", "ruleset")


@without_cookies
def test_masqueraded_connection_may_use_a_service_port(testbed):
    remote_port = 9000
    container = testbed.create_container()
    load_ruleset(testbed.server, "table inet host { chain rules { type nat hook postrouting priority srcnat; "
                                 "iifname containers masquerade; }; }")
    testbed.start_application()
    remote = testbed.start_application(namespace=testbed.clients, port=remote_port)
    testbed.start_syntick()
    for address in CLIENT_ADDRESSES:
        with container.create_socket(get_family(address)) as client:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            client.bind(("", SERVICE_PORT))
            client.settimeout(TIMEOUT_S)
            client.connect((address, remote_port))
            check_echo(client)
    assert remote.peers == [(address, SERVICE_PORT) for address in SERVICE_ADDRESSES]


@pytest.mark.parametrize("mode", [AUTO])
def test_address_that_the_host_forwards_is_stock_and_not_ready(testbed):
    container = testbed.create_container()
    addresses = get_subnet_addresses(CONTAINER_SUBNET)
    services = (f"{addresses[0]}:{SERVICE_PORT}", f"[{addresses[1]}]:{SERVICE_PORT}")
    testbed.gateway.run_ip(*(f"route add {address} via {next_hop}"
                             for address, next_hop in zip(addresses, SERVICE_ADDRESSES)))
    testbed.start_application()  # its wildcard address matches the services too
    application = testbed.start_application(namespace=container)
    node = testbed.start_server(services=services, wait_for_ready=False)
    wait_until(lambda: str(node.get_status()["problems"]).count("does not have the address") == 2,
               "a problem for each service")
    for service in services:
        testbed.request_echo(service)
    assert len(application.peers) == len(services)

    testbed.server.run_ip(*(f"route add local {address} dev lo" for address in addresses))
    wait_until(node.is_ready, "readiness with local routes")


def add_uplink(testbed, dropped_replies):
    """A second link to the gateway, which drops the `dropped_replies` (IPv4, IPv6) of the first."""
    add_veth(testbed.gateway, "uplink", testbed.server, "eth1")
    configure_subnet(UPLINK_SUBNET, testbed.server, "eth1", testbed.gateway, "uplink", False)
    rules = "; ".join(f"iifname {INTERFACE} {family} {match} drop"
                      for family, match in zip(("ip", "ip6"), dropped_replies))
    load_ruleset(testbed.gateway, "table inet ingress_filter { chain replies { "
                                  f"type filter hook prerouting priority 0; {rules}; }}; }}")


@with_own_cookies
@pytest.mark.parametrize("route, rule", [("{client}", "from all"), ("default", "to {client}"),
                                         ("default", "from {service}")])
def test_replies_follow_routing_rules(testbed, route, rule):
    add_uplink(testbed, [f"daddr {address}" for address in CLIENT_ADDRESSES])
    testbed.start_application()
    for family, client, service, router in zip("46", CLIENT_ADDRESSES, SERVICE_ADDRESSES, UPLINK_ROUTERS):
        for command in (f"route add {route} via {router} table 5", f"rule add {rule} table 5"):
            testbed.server.run_command("ip", f"-{family}",
                                       *command.format(client=client, service=service).split())
    testbed.start_syntick()
    testbed.check_issuer([testbed.request_echo(service) for service in SERVICES])


@with_own_cookies
def test_services_whose_replies_take_different_uplinks_are_served(testbed):
    addresses = ("192.0.2.2", "2001:db8::2")
    services = (f"{addresses[0]}:{SERVICE_PORT}", f"[{addresses[1]}]:{SERVICE_PORT}")
    add_uplink(testbed, [f"saddr {address}" for address in addresses])
    testbed.server.add_addresses("lo", *addresses)
    for family, address, next_hop, router in zip("46", addresses, SERVICE_ADDRESSES, UPLINK_ROUTERS):
        testbed.gateway.run_ip(f"route add {address} via {next_hop}")
        testbed.server.run_ip(f"route add default via {router} table 5")
        testbed.server.run_command("ip", f"-{family}", "rule", "add", "from", address, "table", 5)
    testbed.start_application()
    testbed.start_syntick(*(f"--service={service}" for service in services))
    for service in (*SERVICES, *services):
        testbed.request_echo(service)


@with_own_cookies
def test_frames_for_the_address_of_a_bridge_port_open_connections(testbed):
    mac_address = testbed.server.get_mac_address(INTERFACE)
    testbed.server.run_ip(f"address flush dev {INTERFACE}",
                          "link add bridge0 address 02:00:00:00:00:99 up type bridge",
                          f"link set {INTERFACE} master bridge0")
    testbed.gateway.run_ip(f"address flush dev {INTERFACE}", f"link set {INTERFACE} name bridge0")
    testbed.configure_addresses("bridge0")
    testbed.gateway.run_ip(*(f"neighbour replace {address} lladdr {mac_address} dev bridge0"
                             for address in SERVICE_ADDRESSES))
    testbed.start_application()
    testbed.start_syntick(interface="bridge0")
    for service in SERVICES:
        client = testbed.connect(service, options=[(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)])
        testbed.check_issuer([has_cookie(client)])
        check_echo(client)
    statistics = get_network_statistics(testbed.clients)
    assert statistics["TcpRetransSegs"] == statistics["TcpExtTCPSynRetrans"]


@without_cookies
def test_listener_without_a_backlog_is_not_flooded_when_idle(testbed):
    testbed.start_application(backlog=0)
    testbed.start_syntick()
    assert not testbed.request_echo(SERVICES[0])


@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.slow
@pytest.mark.sanitized
def test_restarts_reset_nobody_while_a_ban_list_grows(testbed):
    def add_bans():
        while not is_stopping.wait(0.01):
            address = addresses.pop()
            testbed.server.run_command("nft", f"add element ip host banned {{ {address} }}")

    addresses = [f"198.19.{index // 256}.{index % 256}" for index in range(1 << 16)]
    rules = "".join(f"tcp dport {1000 + index} counter accept\n" for index in range(2000))
    load_ruleset(testbed.server, "table ip host { set banned { type ipv4_addr; }\n"
                                 f"chain rules {{ type filter hook input priority 0\n{rules}}}\n}}")
    testbed.start_application()
    testbed.start_syntick()
    is_stopping = threading.Event()
    thread = threading.Thread(target=add_bans)
    thread.start()
    try:
        node = testbed.node
        for _ in range(3):
            node.process.kill()
            node.process.wait()
            node = testbed.start_server(wait_for_ready=False)
            wait_until(lambda: testbed.request_echo(SERVICES[0]) and node.is_ready(), "readiness")
            for _ in range(20):
                testbed.request_echo(SERVICES[0])
                assert node.get_status()["problems"] == []
    finally:
        is_stopping.set()
        thread.join()


@pytest.mark.xfail(strict=True, raises=ConnectionError, reason="S27: the program ends with the old device")
@pytest.mark.parametrize("mode", ["filter"])
def test_recreated_interface_resets_no_client_before_the_restart(testbed):
    testbed.start_application()
    testbed.start_syntick()
    testbed.node.stop(signal.SIGKILL)
    testbed.server.run_ip(f"link delete {INTERFACE}")
    add_veth(testbed.gateway, INTERFACE, testbed.server, INTERFACE)
    testbed.configure_addresses(INTERFACE)
    with contextlib.suppress(TimeoutError):  # the client may wait for the restart
        wait_until(lambda: testbed.request_echo(SERVICES[0]), "a cookie connection")


def test_process_exits_for_a_restart_when_its_tap_device_is_deleted(host):
    with subprocess.Popen(host.get_server_command(), stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until(host.is_attached, "the program")
            host.server.run_ip(f"link delete syntick{socket.if_nametoindex(INTERFACE)}")
            assert "was deleted" in process.communicate(timeout=TIMEOUT_S)[1]
            assert process.returncode == 1
        finally:
            process.kill()


def test_process_exits_for_a_restart_when_its_interface_is_recreated(host):
    with subprocess.Popen(host.get_server_command(), stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until(host.is_attached, "the program")
            host.server.run_ip(f"link delete {INTERFACE}")
            add_veth(host.gateway, INTERFACE, host.server, INTERFACE)
            assert "was recreated" in process.communicate(timeout=TIMEOUT_S)[1]
            assert process.returncode == 1
        finally:
            process.kill()


@with_own_cookies
def test_new_syn_rule_resets_no_handshake_in_flight(relayed_testbed):
    testbed = relayed_testbed
    testbed.start_application()
    testbed.start_syntick()
    with ClientStream(testbed.request_echo, rate=300) as clients:
        clients.wait_for_new_clients()
        load_ruleset(testbed.server, "table inet host { chain rules { type filter hook input priority 0; "
                                     "ip saddr 240.0.0.0/4 tcp flags syn drop; }; }")
        clients.wait_for_new_clients()


@pytest.mark.parametrize("mode", [ALWAYS])
def test_end_of_the_key_lease_resets_no_handshake_in_flight(relayed_testbed, tmp_path):
    testbed, lease_s, keyring_path = relayed_testbed, 3, tmp_path / "short.toml"
    run_syntick("keys", "init", "--keyring", keyring_path, "--validity-s", lease_s)
    testbed.start_application()
    rate = select_client_rate(testbed, 300)
    testbed.start_syntick(keyring=keyring_path)
    with ClientStream(testbed.request_echo, rate) as clients:
        clients.wait_for_new_clients()
        testbed.node.stop()
        time.sleep(lease_s)
        clients.wait_for_new_clients()
    assert clients.results[0] and not clients.results[-1]


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("kept_service, removed_service", [SERVICES, SERVICES[::-1]])
def test_removed_service_issues_no_cookie_and_accepts_those_in_flight(
        relayed_testbed, tmp_path, kept_service, removed_service):
    testbed, config_path = relayed_testbed, tmp_path / "server.toml"
    testbed.start_application()
    write_config(config_path, service=SERVICES)
    testbed.start_syntick("--config", config_path, services=())
    testbed.relay.rule = lambda segment: DROP if segment.is_bare_ack and segment.is_to_server else 0
    client = testbed.connect(removed_service)
    assert has_cookie(client)
    write_config(config_path, service=[kept_service])
    assert reload_node(testbed.node) == ""
    wait_until(lambda: not testbed.request_echo(removed_service), "the end of the service's cookies")
    check_echo(client)
    assert testbed.request_echo(kept_service) and testbed.node.is_ready()


def remove_port_during_handshake(testbed, config_path, old_ports, new_ports):
    """Return a client of SERVICE_PORT whose completion was lost before the reload to `new_ports`."""
    testbed.start_application()
    for port in (SERVICE_PORT - 1, SERVICE_PORT + 1):
        testbed.start_application(port=port)
    write_config(config_path, service=[f"{SERVICE_ADDRESSES[0]}:{old_ports}"])
    testbed.start_syntick("--config", config_path, services=())
    testbed.relay.rule = lambda segment: DROP if segment.is_bare_ack and segment.is_to_server else 0
    client = testbed.connect(SERVICES[0])
    assert has_cookie(client)
    write_config(config_path, service=[f"{SERVICE_ADDRESSES[0]}:{new_ports}"])
    assert reload_node(testbed.node) == ""
    wait_until(lambda: not testbed.request_echo(SERVICES[0]), "the end of the port's cookies")
    return client


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("kept_port", [SERVICE_PORT - 1, SERVICE_PORT + 1])
def test_narrowed_range_accepts_the_cookies_in_flight(relayed_testbed, tmp_path, kept_port):
    old_ports = f"{SERVICE_PORT - 1}-{SERVICE_PORT + 1}"
    check_echo(remove_port_during_handshake(relayed_testbed, tmp_path / "server.toml", old_ports, kept_port))


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("restarts", [False, True])
def test_removed_service_accepts_cookies_after_a_restart(relayed_testbed, tmp_path, restarts):
    testbed, config_path = relayed_testbed, tmp_path / "server.toml"
    client = remove_port_during_handshake(testbed, config_path, SERVICE_PORT, SERVICE_PORT + 1)
    if restarts:
        testbed.node.stop()
        testbed.start_syntick("--config", config_path, services=())
    try:
        check_echo(client)
    except ConnectionResetError as error:
        raise BrokenPromiseError("the handshake in flight was reset") from error


@pytest.mark.parametrize("mode", [AUTO])
def test_removed_service_is_forwarded_once_its_address_has_moved(testbed, tmp_path):
    def is_served():
        try:
            with testbed.connect(service, timeout_s=1) as client:
                check_echo(client)
        except (TimeoutError, ConnectionResetError):
            return False
        return True

    address, config_path = get_subnet_addresses(CONTAINER_SUBNET)[0], tmp_path / "server.toml"
    service = f"{address}:{SERVICE_PORT}"
    testbed.start_application()
    testbed.start_application(namespace=testbed.create_container())
    testbed.gateway.run_ip(f"route add {address} via {SERVICE_ADDRESSES[0]}")
    testbed.server.run_ip(f"address add {address}/32 dev lo")
    write_config(config_path, service=[*SERVICES, service])
    testbed.start_syntick("--config", config_path, services=())
    write_config(config_path, service=SERVICES)
    assert reload_node(testbed.node) == ""
    time.sleep(0.5)  # for the supervisor to apply the reload
    testbed.server.run_ip(f"address delete {address}/32 dev lo")
    wait_until(is_served, "the container's echo")
    assert testbed.node.is_ready()


@pytest.mark.parametrize("mode", [AUTO])
def test_reload_of_a_service_with_connections_leaves_the_server_ready(testbed, tmp_path):
    search_interval_s = 1.5
    config_path = tmp_path / "server.toml"
    testbed.start_application()
    write_config(config_path, service=SERVICES[:1])
    testbed.start_syntick("--config", config_path, services=())
    time.sleep(search_interval_s / 3)
    check_echo(session := testbed.connect(SERVICES[1]))
    write_config(config_path, service=SERVICES)
    assert reload_node(testbed.node) == ""
    time.sleep(2 * search_interval_s)
    assert "arrive on interface" not in testbed.node.read_log() and testbed.node.is_ready()
    check_echo(session)
