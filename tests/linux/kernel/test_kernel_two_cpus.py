"""A veth receives on its sender's CPU, so a client's ACK and first data may be on two CPUs at once."""

import ctypes
import os
import signal
import struct

import pytest

from support.foreign_programs import attach_tcx_program, libbpf
from support.kernel_host import INTERFACE, SERVICE_PORT, SERVICES
from support.routed_host import STATEFUL_FIREWALL, load_ruleset
from support.scripted_tcp import Connector, PortDemultiplexer
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two CPUs")]

SYN_SENT_INDEX = 0xf900 + 12  # the tc_index of Stage::kSynSent
MAP_TYPE_ARRAY = 2
STATE_FORMAT = struct.Struct("III")  # is_released, has_held_copy, has_other_copy
REDIRECT_PORT = 8443
REDIRECT = STATEFUL_FIREWALL.replace(f"dport {SERVICE_PORT}", f"dport {REDIRECT_PORT}") + f"""
table inet ports {{ chain prerouting {{ type nat hook prerouting priority dstnat;
  tcp dport {SERVICE_PORT} redirect to {REDIRECT_PORT}
}}; }}"""


class StageGate:
    """Keeps a frame's copy with SYN_SENT_INDEX in its CPU's backlog, as on a busy CPU, until `open_gate`."""

    def __init__(self, host, frame_size, interface=INTERFACE):
        self.state_map = host.enter_context(open(
            libbpf.bpf_map_create(MAP_TYPE_ARRAY, b"gate", 4, STATE_FORMAT.size, 1, None), "rb"))
        attach_tcx_program(host.server, interface, [
            (0x18, 0x23, 0, self.state_map.fileno()), (0, 0, 0, 0),  # r3 = the state
            (0x61, 0x12, 44, 0),  # r2 = skb->tc_index
            (0x15, 0x02, 12, 0),  # if r2 == 0: next program
            (0x55, 0x02, 10, SYN_SENT_INDEX),  # if r2 != SYN_SENT_INDEX: other copy
            (0x61, 0x12, 0, 0), (0x55, 0x02, 8, frame_size),  # if skb->len != frame_size: other copy
            (0x61, 0x32, 0, 0), (0x55, 0x02, 7, 0),  # if is_released: next program
            (0x62, 0x03, 4, 1),  # has_held_copy = 1
            (0x61, 0x11, 40, 0), (0xb7, 0x02, 0, 1), (0x85, 0, 0, 23),  # bpf_redirect(ifindex, BPF_F_INGRESS)
            (0xb7, 0x00, 0, 7), (0x95, 0, 0, 0),  # return TCX_REDIRECT
            (0x62, 0x03, 8, 1),  # other copy: has_other_copy = 1
        ], is_first=True)
        host.callback(self.open_gate)

    def read_state(self):
        value = ctypes.create_string_buffer(STATE_FORMAT.size)
        assert libbpf.bpf_map_lookup_elem(self.state_map.fileno(), bytes(4), value) == 0
        return STATE_FORMAT.unpack(value.raw)

    def open_gate(self):
        value = STATE_FORMAT.pack(1, 0, 0)
        assert libbpf.bpf_map_update_elem(self.state_map.fileno(), bytes(4), value, ctypes.c_uint64(0)) == 0


@pytest.fixture
def create_connection(host, nodes, connect_tunnel):
    """A function that returns a filter's client before its ACK. Its application is `host.application`."""
    def create_connection(service, is_process_running):
        load_ruleset(host.server, REDIRECT)
        host.application = host.start_application(port=REDIRECT_PORT)
        host.mode = "auto"
        node = host.start_server()
        host.frames = host.open_link()
        connector = Connector(PortDemultiplexer(connect_tunnel(nodes.start_filter())),
                              PortDemultiplexer(host.frames), service)
        if is_process_running:  # it would move its program ahead of the StageGate
            node.process.send_signal(signal.SIGSTOP)
            host.callback(node.process.send_signal, signal.SIGCONT)
            os.waitpid(node.process.pid, os.WUNTRACED)
        else:
            node.process.kill()
            node.process.wait()
        return connector.request_cookie(connector.make_syn())

    return create_connection


def send_on_two_cpus(host, connection, payloads):
    """Admit the second segment while the first waits for the verdict on its SYN. Return the StageGate."""
    frames = [host.frames.make_frame(connection.make_segment(payload)) for payload in payloads]
    gate = StageGate(host, len(frames[0]))
    cpus = sorted(os.sched_getaffinity(0))
    try:
        os.sched_setaffinity(0, cpus[:1])
        host.frames.socket.send(frames[0])
        os.sched_setaffinity(0, cpus[1:2])
        wait_until(lambda: gate.read_state()[1], "the first segment's SYN")
        host.frames.socket.send(frames[1])
        wait_until(lambda: gate.read_state()[2], "the second segment's admission")
    finally:
        os.sched_setaffinity(0, cpus)
    return gate


@pytest.mark.parametrize("service, payloads", zip(SERVICES, [(b"", b"request"), (b"request", b"")]),
                         ids=["ack_first", "data_first"])
def test_a_second_cpu_waits_for_the_verdict_on_the_first_ones_syn(host, create_connection, service, payloads):
    """The client repeats nothing, and neither does a process."""
    connection = create_connection(service, is_process_running=False)
    send_on_two_cpus(host, connection, payloads).open_gate()
    connection.expect_stream(b"request")
    assert len(host.application.peers) == 1


def test_a_second_cpu_opens_the_connection_if_the_first_never_continues(host, create_connection):
    connection = create_connection(SERVICES[0], is_process_running=True)
    send_on_two_cpus(host, connection, (b"", b"request"))
    connection.expect_stream(b"request")
    assert len(host.application.peers) == 1
