"""A router that balances per packet delivers a client's ACK and first data to two interfaces at once."""

import os
import signal
import threading

import pytest

from harness.namespace import add_veth
from support.kernel_host import INTERFACE, SERVICES
from support.routed_host import STATEFUL_FIREWALL, configure_subnet, load_ruleset
from support.scripted_tcp import Connector, PortDemultiplexer
from support.waiting import wait_until
from test_kernel_host_setups import UPLINK_SUBNET
from test_kernel_netfilter import queue_client_packets
from test_kernel_two_cpus import StageGate

pytestmark = [pytest.mark.root, pytest.mark.slow]

SECOND_INTERFACE = "eth1"
REQUEST = b"request"
# Only the request and its retransmission have PSH.
COUNTING_FIREWALL = STATEFUL_FIREWALL.replace(
    "ct state invalid drop", "ct state invalid tcp flags psh counter drop; ct state invalid drop")


def count_invalid_requests(host):
    words = host.server.run_command("nft", "list", "table", "inet", "firewall").split()
    return int(words[words.index("packets") + 1])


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
    add_veth(host.server, SECOND_INTERFACE, host.gateway, SECOND_INTERFACE)
    configure_subnet(UPLINK_SUBNET, host.server, SECOND_INTERFACE, host.gateway, SECOND_INTERFACE,
                     has_default_route=False)
    for interface in ("all", SECOND_INTERFACE):
        host.server.set_sysctl(f"net.ipv4.conf.{interface}.rp_filter", 0)
    load_ruleset(host.server, COUNTING_FIREWALL)
    host.enter_context(queue_client_packets(
        host, match=f"-i {INTERFACE} --tcp-flags SYN,PSH NONE", before_verdict=hold_ack))
    host.callback(is_ack_released.set)
    application = host.start_application()
    host.mode = "auto"
    servers = [host.start_server(interface=interface) for interface in (INTERFACE, SECOND_INTERFACE)]
    second_link = host.open_link(SECOND_INTERFACE)
    connector = Connector(PortDemultiplexer(connect_tunnel(nodes.start_filter())),
                          PortDemultiplexer(host.open_link()), SERVICES[0])
    for server in servers:  # it would resubmit the ACK, or move its program ahead of the StageGate
        server.process.send_signal(signal.SIGSTOP)
        host.callback(server.process.send_signal, signal.SIGCONT)
        os.waitpid(server.process.pid, os.WUNTRACED)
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
