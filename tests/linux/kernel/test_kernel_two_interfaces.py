"""One server for several interfaces, over which a router may spread one flow's packets."""

import os
import signal
import threading

import pytest

from harness.namespace import add_veth
from support.daemons import write_config
from support.foreign_programs import TCX_EGRESS, list_tcx_programs
from support.kernel_host import INTERFACE, SERVICE_PORT, SERVICES, check_echo
from support.processes import SYNTICK, run_command, run_syntick
from support.release import get_released_syntick
from support.routed_host import STATEFUL_FIREWALL, configure_subnet, load_ruleset
from support.scripted_tcp import Connector, PortDemultiplexer
from support.tunnel import make_reply, make_syn
from support.waiting import TIMEOUT_S, wait_until
from test_kernel_cookie_validity import is_request_served
from test_kernel_host_setups import UPLINK_SUBNET
from test_kernel_netfilter import queue_client_packets
from test_kernel_two_cpus import StageGate

pytestmark = pytest.mark.root

SECOND_INTERFACE = "eth1"
REQUEST = b"request"
# Only the request and its retransmission have PSH.
COUNTING_FIREWALL = STATEFUL_FIREWALL.replace(
    "ct state invalid drop", "ct state invalid tcp flags psh counter drop; ct state invalid drop")


def add_uplink(host, interface=SECOND_INTERFACE, subnet=UPLINK_SUBNET):
    add_veth(host.server, interface, host.gateway, interface)
    configure_subnet(subnet, host.server, interface, host.gateway, interface, has_default_route=False)
    for name in ("all", interface):
        host.server.set_sysctl(f"net.ipv4.conf.{name}.rp_filter", 0)


def pause_process(host, node):
    node.process.send_signal(signal.SIGSTOP)
    host.callback(node.process.send_signal, signal.SIGCONT)
    os.waitpid(node.process.pid, os.WUNTRACED)


def count_invalid_requests(host):
    words = host.server.run_command("nft", "list", "table", "inet", "firewall").split()
    return int(words[words.index("packets") + 1])


@pytest.mark.slow
@pytest.mark.parametrize("is_simultaneous", [False, True])
def test_request_on_a_second_interface_keeps_conntrack_entry(host, nodes, connect_tunnel, is_simultaneous):
    """NFQUEUE holds the ACK between conntrack and TCP. In the control, the request arrives after that."""
    def hold_ack():
        is_ack_queued.set()
        is_ack_released.wait()

    def release_ack():
        is_ack_released.set()
        wait_until(lambda: application.peers, "the connection")

    def has_outcome():
        connection.receive_until_silence()
        return connection.received_bytes or count_invalid_requests(host) == 2

    is_ack_queued, is_ack_released = threading.Event(), threading.Event()
    add_uplink(host)
    load_ruleset(host.server, COUNTING_FIREWALL)
    host.enter_context(queue_client_packets(
        host, match=f"-i {INTERFACE} --tcp-flags SYN,PSH NONE", before_verdict=hold_ack))
    host.callback(is_ack_released.set)
    application = host.start_application()
    host.mode = "auto"
    node = host.start_server("--interface", SECOND_INTERFACE)
    second_link = host.open_link(SECOND_INTERFACE)
    connector = Connector(PortDemultiplexer(connect_tunnel(nodes.start_filter())),
                          PortDemultiplexer(host.open_link()), SERVICES[0])
    pause_process(host, node)  # it would resubmit the ACK, or move its program ahead of the StageGate
    connection = connector.request_cookie()

    connection.send_segment()
    wait_until(is_ack_queued.is_set, "the ACK in NFQUEUE")
    if not is_simultaneous:
        release_ack()
    request = connection.make_segment(REQUEST, flags="PA")
    gate = StageGate(host, len(second_link.make_frame(request)), SECOND_INTERFACE)
    second_link.send_packets(request)
    wait_until(lambda: gate.read_state()[1] or application.peers, "the request's admission")
    release_ack()
    gate.open_gate()

    second_link.send_packets(connection.make_segment(REQUEST, flags="PA"))
    wait_until(has_outcome, "the echo, or the firewall's drop of both transmissions")
    assert connection.received_bytes == REQUEST, "the firewall drops the open connection as INVALID"


@pytest.mark.slow
@pytest.mark.parametrize("service", SERVICES)
@pytest.mark.parametrize("has_dnat", [False, True])
def test_rules_count_a_spread_handshake_once(host, nodes, connect_tunnel, service, has_dnat):
    """NFQUEUE holds the ACK before TCP, while the request arrives on the other interface."""
    def hold_ack():
        is_ack_queued.set()
        is_ack_released.wait()

    def has_echo():
        second_link.send_packets(request)
        connection.receive_until_silence()
        return connection.received_bytes

    is_ack_queued, is_ack_released = threading.Event(), threading.Event()
    add_uplink(host)
    port = SERVICE_PORT + 1000 * has_dnat
    translation = (f"chain nat {{ type nat hook prerouting priority -100; tcp dport {SERVICE_PORT} "
                   f"dnat ip to 192.0.2.1:{port}; "
                   f"tcp dport {SERVICE_PORT} dnat ip6 to [2001:db8::1]:{port}; }};")
    load_ruleset(host.server, "table inet spread { chain input { type filter hook input priority 0; "
                              f"tcp sport 40000 tcp flags syn counter; }}; {translation * has_dnat} }}")
    application = host.start_application(port=port)
    host.mode = "auto"
    host.start_server("--interface", SECOND_INTERFACE)
    host.enter_context(queue_client_packets(
        host, match=f"-i {INTERFACE} --sport 40000 --tcp-flags SYN,PSH NONE", before_verdict=hold_ack))
    host.callback(is_ack_released.set)
    second_link = host.open_link(SECOND_INTERFACE)
    connection = Connector(PortDemultiplexer(connect_tunnel(nodes.start_filter())),
                           PortDemultiplexer(host.open_link()), service).request_cookie(port=40000)
    connection.send_segment()
    wait_until(is_ack_queued.is_set, "the ACK in NFQUEUE")
    request = connection.make_segment(REQUEST, flags="PA")
    second_link.send_packets(request)
    connection.receive_until_silence()
    is_ack_released.set()
    assert wait_until(has_echo, "the echo") == REQUEST
    assert not any(packet["TCP"].flags.R for packet in connection.received_packets)
    assert len(application.peers) == 1
    assert "counter packets 1 " in host.server.run_command("nft", "list", "table", "inet", "spread")


@pytest.mark.parametrize("history", ["none", "forced_detach", *(
    pytest.param(events, marks=pytest.mark.slow)
    for events in ("upgrade", "upgrade,forced_detach,forced_detach"))])
def test_duplicate_request_on_another_interface_is_served_once(host, history):
    interfaces = [INTERFACE, SECOND_INTERFACE, "eth2"]
    for offset, interface in enumerate(interfaces[1:]):
        add_uplink(host, interface, UPLINK_SUBNET + offset)
    flags = [word for interface in interfaces[1:] for word in ("--interface", interface)]
    application = host.start_application()
    if "upgrade" in history:
        old_nodes = [host.start_server(interface=name, program=get_released_syntick()) for name in interfaces]
    else:
        old_nodes = [host.start_server(*flags)]
    link = host.open_link()
    requests = [make_reply(link.exchange_packet(make_syn(service, source_port=port)), REQUEST)
                for port, service in enumerate(SERVICES, 40_000)]
    assert all(is_request_served(link, request) for request in requests)
    host.server.run_command("ss", "--kill", "--tcp", f"sport = :{SERVICE_PORT} and dport >= :40000")

    node = old_nodes[0]
    for event, interface in zip(history.split(","), reversed(interfaces)):
        if event == "upgrade":
            for old_node in old_nodes:
                old_node.stop()
        elif event == "forced_detach":
            run_syntick("server", "detach", "--force", "--interface", interface)
            assert node.process.wait(TIMEOUT_S) == 0
            assert not any(list_tcx_programs(host.server, name) for name in interfaces)
        if event != "none":
            node = host.start_server(*flags)
    for interface in interfaces:
        host.open_link(interface).send_packets(*requests)
    wait_until(lambda: node.get_counters()["admission_decisions"]["replay"] >= len(interfaces) * len(requests)
               or len(application.peers) > len(requests), "the decisions")
    assert len(application.peers) == len(requests)


def test_held_completion_is_submitted_on_its_own_interface(host, nodes, connect_tunnel):
    add_uplink(host)
    host.server.run_ip("tuntap add tunnel0 mode tun", "link set tunnel0 up")  # has no link-layer header
    listener = host.create_listener(backlog=0)
    node = host.start_server("--interface", "tunnel0", "--interface", SECOND_INTERFACE)
    assert node.get_status()["kernel"]["interfaces"] == [INTERFACE, "tunnel0", SECOND_INTERFACE]
    load_ruleset(host.server, "table inet ban { chain input { type filter hook input priority 0; "
                              f'tcp sport 20000-20001 iifname != "{SECOND_INTERFACE}" drop; }}; }}')
    issuer, link = connect_tunnel(nodes.start_filter()), host.open_link(SECOND_INTERFACE)
    host.enter_context(host.connect())  # fills the accept queue
    link.send_packets(*(make_reply(issuer.exchange_packet(make_syn(service, source_port=port)))
                        for port, service in enumerate(SERVICES, 20_000)))
    wait_until(lambda: node.get_counters()["admission_decisions"]["server_full"] >= 2, "the held completions")
    assert {listener.accept()[1][1] for _ in range(3)} >= {20_000, 20_001}


@pytest.mark.parametrize("first_program", ["current", pytest.param("released", marks=pytest.mark.slow)])
def test_second_server_of_a_namespace_is_refused_with_the_fix(host, first_program):
    add_uplink(host)
    host.start_application()
    node = host.start_server(program=SYNTICK if first_program == "current" else get_released_syntick())
    command = host.get_server_command(interface=SECOND_INTERFACE)
    assert 'interface = ["eth0", "eth1"]' in run_command(*command, expected_code=1).stderr
    assert node.is_ready()
    node.stop()
    assert f"syntick server detach --interface {INTERFACE}" in run_command(*command, expected_code=1).stderr
    host.start_server("--interface", INTERFACE, interface=SECOND_INTERFACE)


def test_restart_without_a_deleted_interface_leaves_no_old_program(host):
    add_uplink(host)
    host.start_application()
    node = host.start_server("--interface", INTERFACE, interface=SECOND_INTERFACE)
    host.server.run_ip(f"link delete {SECOND_INTERFACE}")
    wait_until(lambda: not node.is_ready(), "the problem")
    check_echo(host.connect())
    node.stop()
    host.start_server()
    assert len(list_tcx_programs(host.server, INTERFACE, TCX_EGRESS)) == 1
    check_echo(host.connect())


def test_problem_of_one_interface_is_named(host, keyring_path, tmp_path):
    add_uplink(host)
    host.start_application()
    config_path = tmp_path / "server.toml"
    write_config(config_path, interface=[INTERFACE, SECOND_INTERFACE], service=SERVICES,
                 keyring=str(keyring_path))
    run_syntick("check", "--host", config_path)
    node = host.start_server("--interface", SECOND_INTERFACE)
    host.server.run_ip(f"link set {SECOND_INTERFACE} mtu 1400")
    problem = f"on {SECOND_INTERFACE}, the keyring announces MSS 1460"
    wait_until(lambda: problem in str(node.get_status()["problems"]), "the problem")
    assert node.get_status()["max_mss"] == 1360
    assert problem in run_syntick("check", "--host", config_path, expected_code=1).stdout
    command = host.get_server_command("--interface", INTERFACE)
    assert "listed twice" in run_command(*command, expected_code=2).stderr
