"""A client whose cookie an emergency rotation has revoked is reset, and no established session is."""

import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest
from scapy.layers.inet import IP

from cookie_reference.packets import ACK
from support.fleet import wait_for_generation
from support.kernel_host import ETHER_TYPES, SERVICES, receive_exactly
from support.known_issues import check_promise
from support.waiting import TIMEOUT_S, wait_until
from test_kernel_completion_faults import SO_RCVBUFFORCE, check_served_or_reset, create_connector
from test_kernel_cookie_validity import wait_for_lease_renewal
from test_kernel_key_changes import create_next_keyring, install_keyring

pytestmark = pytest.mark.root

IPV4_TCP_OFFSET = 34
# Above SocketWindow::kSequenceSlack, so that the completion no longer fits its connection.
UPLOAD_SIZE = 65 << 20


def revoke_keys(node, keyring_path):
    install_keyring(create_next_keyring(keyring_path), keyring_path)
    wait_for_generation(node, 2)
    wait_for_lease_renewal()


@pytest.mark.parametrize("service", SERVICES)
@pytest.mark.parametrize("old_state", ["time_wait", "abandoned"])
def test_revoked_cookie_on_a_used_tuple_is_reset(host, nodes, keyring_path, connect_tunnel, old_state,
                                                 service):
    listener = host.create_listener()
    node, connector = host.start_server(), create_connector(host.open_link(), service)
    issuer = create_connector(connect_tunnel(nodes.start_filter()), service)
    completions = []
    for payload in (b"", b"request"):
        old_connection = connector.request_cookie()
        old_connection.send_segment()
        server_socket = host.enter_context(listener.accept()[0])
        if old_state == "time_wait":
            server_socket.close()
            old_connection.receive_until(lambda: old_connection.has_received_fin)
            old_connection.send_segment(flags="FA")
            assert old_connection.receive_segment() is not None
        issuer.make_syn()  # both connectors generate the same sequence numbers otherwise
        issuer.make_syn()
        completions.append(issuer.request_cookie(port=old_connection.port).make_segment(payload))
    revoke_keys(node, keyring_path)
    connector.server_link.send_packets(*completions)
    for completion in completions:
        reset = connector.server_link.receive_packet(completion.sport, 10)
        check_promise(reset is not None and reset["TCP"].flags == "R", f"port {completion.sport} got no RST")
        assert reset["TCP"].seq == completion["TCP"].ack


@pytest.mark.parametrize("is_half_closed", [False, True])
def test_late_copy_of_a_revoked_completion_does_not_reset_its_session(host, keyring_path, is_half_closed):
    """The server has sent no data, so the client would accept an RST that answers the copy."""
    listener = host.create_listener()
    node, link = host.start_server(), host.open_link()
    client = host.enter_context(host.connect())
    server_socket = host.enter_context(listener.accept()[0])
    server_socket.settimeout(TIMEOUT_S)
    frames = iter(lambda: link.socket.recvfrom(1 << 16), None)
    completion = next(frame for frame, address in frames if address[2] == socket.PACKET_OUTGOING
                      and frame[12:14] == ETHER_TYPES[4] and frame[IPV4_TCP_OFFSET + 13] == ACK)
    completion = IP(completion[14:])
    del completion["TCP"].chksum  # it was offloaded
    if is_half_closed:
        server_socket.shutdown(socket.SHUT_WR)
    with ThreadPoolExecutor() as executor:
        executor.submit(client.sendall, bytes(UPLOAD_SIZE))
        assert len(receive_exactly(server_socket, UPLOAD_SIZE)) == UPLOAD_SIZE
    revoke_keys(node, keyring_path)
    old_count = node.get_counters()["admission_decisions"]["existing_connection"]
    link.send_packets(completion)
    wait_until(lambda: node.get_counters()["admission_decisions"]["existing_connection"] > old_count)
    sender, receiver = (client, server_socket) if is_half_closed else (server_socket, client)
    sender.sendall(b"reply")
    assert receive_exactly(receiver, 5) == b"reply"


@pytest.mark.slow
def test_revoked_cookie_is_reset_in_an_ack_flood_with_xdp(host, keyring_path):
    def send_forged_acks(count):
        for _ in range(count):
            struct.pack_into("!I", forged_frame, IPV4_TCP_OFFSET + 4, next(sequences))
            link.socket.send(forged_frame)

    def poll_xdp_drops():
        send_forged_acks(5000)
        return node.get_counters()["xdp_frames"]["dropped"]

    host.enable_xdp()
    host.start_application("greeting")
    node, link = host.start_server(), host.open_link()
    link.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 25)
    connector = create_connector(link)
    forged_ack, *completions = [connector.request_cookie().make_segment() for _ in range(21)]
    forged_frame, sequences = bytearray(link.make_frame(forged_ack)), iter(range(1 << 32))
    frames = [link.make_frame(completion) for completion in completions]
    revoke_keys(node, keyring_path)
    wait_until(poll_xdp_drops, "XDP to drop forged ACKs")
    for frame in frames:
        send_forged_acks(500)
        link.socket.send(frame)
    for completion in completions:
        check_served_or_reset(connector.server_link, completion.sport)
