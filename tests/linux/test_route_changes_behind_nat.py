"""`insert` and `remove` while clients behind a NAT repeat their SYNs."""

import concurrent.futures
import itertools
import signal
import socket

import pytest
from scapy.layers.inet import IP, TCP
from scapy.layers.l2 import Ether

from harness.admin import parse_endpoint
from harness.daemons import make_daemon_command
from linux.network import NODE_INTERFACE, SERVICE_ADDRESSES, SERVICE_PORT, SERVICES
from support.daemons import write_config
from support.filter_tier import FilterTier
from support.kernel_host import ETH_P_ALL, open_connection
from support.linux_clients import ClientStream, collect_results, has_cookie
from support.processes import SYNTICK
from support.slots import make_long_slot_options
from support.waiting import TIMEOUT_S, wait_until

pytestmark = [pytest.mark.root, pytest.mark.slow]

SYN_ACKS = f"tcp sport {SERVICE_PORT} tcp flags == syn|ack"
FIRST_SYN_ACK_LOSS = f"{SYN_ACKS} ct mark 0 ct mark set 1 drop"
CLIENT_COUNT = 40


@pytest.fixture
def tier(request, tmp_path, tmp_path_factory):
    with FilterTier() as tier:
        tier.start_fleet(tmp_path, tmp_path_factory.mktemp("f"),
                         filter_arguments=getattr(request, "param", ()))
        tier.run_text("keys", "rotate", "--emergency", *make_long_slot_options())
        with tier.add_rule(tier.network.clients.namespace, "nat hook postrouting",
                           "iifname workstation masquerade"):
            yield tier


def request_page(tier, service):
    """Return whether the connection began with a cookie."""
    with open_connection(tier.network.workstation.namespace, parse_endpoint(service)) as client:
        is_cookie = has_cookie(client)
        client.sendall(b"GET / HTTP/1.0\r\n\r\n")
        assert client.recv(100).startswith(b"HTTP/1.1 ")
        return is_cookie


def test_insertion_while_each_client_loses_its_first_syn_ack(tier):
    services = itertools.cycle(SERVICES)
    with (tier.add_rule(tier.network.workstation.namespace, "filter hook input", FIRST_SYN_ACK_LOSS),
          ClientStream(lambda _: request_page(tier, next(services)), rate=50) as clients):
        clients.wait_for_new_clients()
        assert "\nVerified: " in tier.run_text("insert")
        clients.wait_for_new_clients()
    assert set(clients.results) == {False, True}


def test_removal_of_a_filter_that_has_served_no_client(tier):
    def count_waiting_clients():
        return len(workstation.run_command("ss", "-Htn", "state", "syn-sent").splitlines())

    workstation = tier.network.workstation.namespace
    host = tier.fleet.filter.host
    tier.fleet.filter.run_filter_command("announce")
    tier.router.run_route_command("insert", host.addresses[0])
    tier.router.wait_for_filter_route(is_expected=True)
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        with tier.add_rule(workstation, "filter hook input", f"{SYN_ACKS} drop"):
            futures = [(service, executor.submit(request_page, tier, service))
                       for service in SERVICES * (CLIENT_COUNT // 2)]
            wait_until(lambda: count_waiting_clients() == CLIENT_COUNT, "each first SYN")
            tier.run_text("remove")
        assert len(collect_results(futures)) == CLIENT_COUNT


@pytest.mark.parametrize("is_between_syns", [False, True])
@pytest.mark.parametrize("is_added", [True, False], ids=["add", "remove"])
def test_reload_changes_the_services_of_an_inserted_filter(tier, is_added, is_between_syns):
    def open_capture():
        with workstation.enter():
            capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
        capture.settimeout(TIMEOUT_S)
        return capture

    def receive_segment(capture, flags):
        frames = (Ether(capture.recv(2048)) for _ in itertools.count())
        return next(frame[IP] for frame in frames if TCP in frame and frame[TCP].flags == flags)

    def change_services():
        write_config(config_path, service=[other_service, SERVICES[0]] if is_added else [other_service])
        node.daemon.send_signal(signal.SIGHUP)
        wait_until(lambda: (SERVICES[0] in node.fetch_status()["services"]) == is_added, "the reload")

    workstation, node = tier.network.workstation.namespace, tier.fleet.filter
    config_path, other_service = tier.directory / "filter.toml", f"{SERVICE_ADDRESSES[0]}:81"
    write_config(config_path, service=[other_service] if is_added else [other_service, SERVICES[0]])
    tier.launcher.stop_process(node.daemon)
    node.daemon = node.start_process("syntick", *make_daemon_command(
        SYNTICK, node.role, NODE_INTERFACE, node.keyring_path, (), "--config", config_path,
        admin_endpoint=node.admin_endpoint))
    node.wait_until_ready()
    node.run_filter_command("announce")
    tier.router.run_route_command("insert", node.host.addresses[0])
    tier.router.wait_for_filter_route(is_expected=True)
    if not is_between_syns:
        change_services()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        with tier.add_rule(workstation, "filter hook input", f'iifname "{NODE_INTERFACE}" {SYN_ACKS} drop'):
            with open_capture() as capture:
                future = executor.submit(request_page, tier, SERVICES[0])
                syn_ack = receive_segment(capture, "SA")
            if is_between_syns:
                change_services()
            with open_capture() as capture:
                for _ in range(2):  # the reply to the first of them crosses the NAT before the second
                    receive_segment(capture, "S")
            # The first SYN-ACK arrives only now, as on a slow path.
            del syn_ack[TCP].chksum
            with workstation.enter(), socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_RAW) as sender:
                sender.sendto(bytes(syn_ack), (syn_ack.dst, 0))
        future.result()


@pytest.mark.parametrize("tier", [("--standby-rate=100000",)], indirect=True)
def test_filter_on_standby_leaves_the_handshakes_to_linux(tier):
    for command in ("insert", "remove"):
        tier.run_text(command)
        assert not any(request_page(tier, service) for service in SERVICES * 5)


def test_restoration_by_watch_while_each_client_loses_its_first_syn_ack(tier):
    host, services = tier.fleet.filter.host, itertools.cycle(SERVICES)
    tier.fleet.filter.run_filter_command("announce")
    for command in ("insert", "eject"):
        tier.router.run_route_command(command, host.addresses[0])
        tier.router.wait_for_filter_route(is_expected=command == "insert")
    with (tier.add_rule(tier.network.workstation.namespace, "filter hook input", FIRST_SYN_ACK_LOSS),
          ClientStream(lambda _: request_page(tier, next(services)), rate=50) as clients):
        clients.wait_for_new_clients()
        with tier.start_watch() as watch:
            watch.wait_for_event("restored")
        clients.wait_for_new_clients()
    assert set(clients.results) == {False, True}
