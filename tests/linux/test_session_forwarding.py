"""With `peer`, no change of the router's choice of a server ends a session (docs/forwarding.md)."""

import contextlib
import os
import select
import signal
import socket
import struct
import time

import pytest
from scapy.layers.inet import ICMP, IP, TCP
from scapy.layers.inet6 import ICMPv6PacketTooBig, IPv6

from harness.clock import FakeClock
from harness.daemons import make_daemon_command
from harness.errors import LabError
from harness.frames import prepare_filter_link
from harness.inventory import write_inventory
from harness.namespace import add_veth
from harness.subnets import configure_subnet, get_subnet_addresses
from support.foreign_programs import TCX_PASS, attach_tcx_program, attach_xdp_program, list_tcx_programs
from support.kernel_host import (GREETING, INTERFACE, SERVICE_PORT, SERVICES, Application, close_listener,
                                 receive_exactly)
from support.peer_fleet import (CLIENT_ADDRESSES, KEEPALIVES, PEER_PORT, SERVICE_ADDRESSES,
                                STATEFUL_FIREWALL, PeerFleet, PeerServer, check_sessions)
from support.processes import SYNTICK, run_syntick
from support.routed_host import load_ruleset
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root

ONLY_ACKS = "tcp flags & (syn | rst) == 0"
REPEATED_REQUESTS = "tcp flags & psh == psh numgen inc mod 1000000 > 0"
FAMILIES = pytest.mark.parametrize("family", [0, 1], ids=["ipv4", "ipv6"])


@pytest.fixture
def create_fleet(nodes, keyring_path):
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(PeerFleet(nodes, keyring_path, **options))
        nodes.stop_nodes()


@pytest.fixture
def pair(create_fleet):
    """Two servers that are not started, of which the router uses only the first."""
    fleet = create_fleet(server_count=2)
    fleet.set_next_hops(fleet.servers[0])
    return fleet


def open_moved_sessions(fleet, count=20):
    """Sessions of the first server, which the router now sends to the second."""
    owner, forwarder = fleet.servers[:2]
    fleet.set_next_hops(owner)
    sessions = fleet.open_sessions(count)
    fleet.wait_for_entries(forwarder, owner, len(owner.application.peers))
    fleet.set_next_hops(forwarder)
    check_sessions(sessions)
    return sessions


def send_requests(sessions):
    for session in sessions:
        session.sendall(b"x")


def check_replies(sessions):
    assert [session.recv(1) for session in sessions] == [b"x"] * len(sessions)


def check_resets(sessions):
    for session in sessions:
        with pytest.raises(ConnectionResetError):
            session.recv(1)


def check_silence(sessions, duration_s):
    assert select.select(sessions, [], [], duration_s)[0] == []


def abort_session(session):
    session.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    session.close()


@contextlib.contextmanager
def drop_client_segments(fleet, match, table="loss"):
    load_ruleset(fleet.router, f"""table inet {table} {{ chain forward {{
        type filter hook forward priority 0; iif clients tcp dport {SERVICE_PORT} {match} drop; }}; }}""")
    yield
    fleet.router.run_command("nft", "delete", "table", "inet", table)


def drop_peer_packets(fleet, protocols):
    load_ruleset(fleet.router, f"""table inet peers {{ chain forward {{ type filter hook forward priority 0;
        meta l4proto {{ {protocols} }} th dport {PEER_PORT} drop; }}; }}""")


def copy_bare_acks(fleet, family, target):
    load_ruleset(fleet.router, f"""table {("ip", "ip6")[family]} copies {{ chain copy {{
        type filter hook prerouting priority 0;
        iif clients tcp flags == ack dup to {target.addresses[family]} device {target.router_interface};
        }}; }}""")


def greet_clients(fleet):
    for server in fleet.servers:
        server.replace_listener()
        server.application = Application(server.listener, "greeting")


def check_greetings(sessions):
    assert [receive_exactly(session, len(GREETING)) for session in sessions] == [GREETING] * len(sessions)


def make_segment(source_port, flags):
    header = IP(src=CLIENT_ADDRESSES[0], dst=SERVICE_ADDRESSES[0])
    return header / TCP(sport=source_port, dport=SERVICE_PORT, flags=flags)


def send_raw_packets(namespace, packets):
    for family, layer in ((socket.AF_INET, IP), (socket.AF_INET6, IPv6)):
        with namespace.create_socket(family, socket.SOCK_RAW, socket.IPPROTO_RAW) as sender:
            for packet in packets:
                if isinstance(packet, layer):
                    sender.sendto(bytes(packet), (packet.dst, 0))


def take_datagrams(capture):
    packets = []
    while select.select([capture], [], [], 0)[0]:
        packets.append(IP(capture.recv(2048)))
    return [packet for packet in packets if packet.proto == socket.IPPROTO_UDP]


@pytest.mark.parametrize("syn_cookies", ["auto", "always"])
def test_sessions_survive_a_rehash_a_withdrawal_and_a_join(create_fleet, syn_cookies):
    fleet = create_fleet()
    for server in fleet.servers:
        load_ruleset(server.namespace, STATEFUL_FIREWALL)
    fleet.start_daemons(syn_cookies=syn_cookies)
    first, second, third = fleet.servers
    fleet.set_next_hops(first, second)
    sessions = fleet.open_sessions(40)
    assert fleet.count_packets("forwarded") == 0
    for next_hops in ([second, first], [second], [third, first, second], [third]):
        fleet.set_next_hops(*next_hops)
        check_sessions(sessions)
        sessions += fleet.open_sessions(10)
    assert fleet.count_connections() == len(sessions)
    assert all(server.count_packets("forwarded") > 0 for server in fleet.servers)


def test_without_peer_a_moved_session_is_reset_and_nothing_listens(pair):
    for server in pair.servers:
        server.start_daemon(peer=[])
        wait_until(server.is_ready)
        assert (server.get_status()["peer"], server.get_directory()) == ([], None)
        assert server.namespace.run_command("ss", "-Hltn", f"sport = :{PEER_PORT}") == ""
    sessions = pair.open_sessions(2)
    pair.set_next_hops(pair.servers[1])
    send_requests(sessions)
    check_resets(sessions)


@pytest.mark.parametrize("offloads", [(), ("tso", "off", "gso", "off"), ("tx", "off")],
                         ids=["aggregates", "unfinished_checksums", "finished_checksums"])
@pytest.mark.parametrize("peer_family", [pytest.param(4, marks=pytest.mark.guest), 6])
def test_full_segments_cross_an_mtu_of_1500(create_fleet, peer_family, offloads):
    fleet = create_fleet(server_count=2, peer_family=peer_family)
    owner, forwarder = fleet.servers
    if offloads:
        fleet.clients.run_command("ethtool", "-K", INTERFACE, *offloads)
    # As a wire does, this link segments and finishes checksums, so the owner verifies each one.
    fleet.router.run_command("ethtool", "-K", owner.router_interface, "tx", "off")
    fleet.start_daemons()
    sessions = open_moved_sessions(fleet, 4)
    for size in (1369, 1409, 1427, 1428, 1448, 50_001):
        check_sessions(sessions, size)
    assert forwarder.count_packets("split") > 0
    assert forwarder.count_packets("too_big") == forwarder.count_packets("failed") == 0
    assert "TcpInCsumErrors" not in owner.namespace.run_command("nstat", "-as", "TcpInCsumErrors")
    assert "path MTU" in forwarder.get_directory()["notes"][0]


def test_packet_too_big_reaches_the_owner(pair):
    pair.start_daemons()
    sessions = open_moved_sessions(pair, 2)
    pair.router.run_ip(*(f"route add {address} dev clients mtu lock 1300" for address in CLIENT_ADDRESSES))
    check_sessions(sessions, 3000)


@FAMILIES
def test_a_forwarded_packet_too_big_does_not_count_its_session_as_moved(pair, family):
    pair.start_daemons()
    owner, forwarder = pair.servers
    session = pair.connect(SERVICES[family])
    pair.wait_for_entries(forwarder, owner, 1)
    pair.set_next_hops(forwarder)
    header, client, service = (IP, IPv6)[family], CLIENT_ADDRESSES[family], SERVICE_ADDRESSES[family]
    error = (ICMP(type=3, code=4, nexthopmtu=1300), ICMPv6PacketTooBig(mtu=1300))[family]
    quote = header(src=service, dst=client) / TCP(sport=SERVICE_PORT, dport=session.getsockname()[1])
    repeat_packet_until(pair, header(src=client, dst=service) / error / quote,
                        lambda: owner.count_packets("received") > 0)
    assert [server.reload_options(peer=[]) for server in pair.servers] == ["", ""]


def test_dead_daemons_keep_forwarding_and_reset_nothing(pair):
    pair.start_daemons()
    owner, forwarder = pair.servers
    sessions = open_moved_sessions(pair)
    for server in pair.servers:
        server.kill_daemon()
    check_sessions(sessions)
    pair.set_next_hops(owner)
    unpublished_sessions = pair.open_sessions(4)
    pair.set_next_hops(forwarder)
    send_requests(unpublished_sessions)
    forwarder.start_daemon()
    wait_until(forwarder.is_ready, "a restarted server to be ready without its peer")
    check_sessions(sessions)
    check_silence(unpublished_sessions, 1)
    assert "is missing" in forwarder.get_directory()["problems"][0]
    owner.start_daemon(directory_size_mib=4)
    check_replies(unpublished_sessions)
    check_sessions(sessions)


@pytest.mark.slow
def test_forwarding_outlasts_the_key_lease(pair):
    pair.keyring_path.unlink()
    run_syntick("keys", "init", "--keyring", pair.keyring_path, "--validity-s", 3, "--max-clock-skew-s", 1)
    pair.start_daemons()
    sessions = open_moved_sessions(pair)
    for server in pair.servers:
        server.kill_daemon()
    time.sleep(5)
    check_sessions(sessions)


def test_a_paused_owner_gets_its_sessions_back(create_fleet):
    fleet = create_fleet()
    fleet.start_daemons()
    owner, forwarder, _ = fleet.servers
    sessions = open_moved_sessions(fleet)
    owner.set_isolation(True)
    send_requests(sessions)
    wait_until(lambda: forwarder.get_peer(owner)["state"] == "silent", "a silent peer")
    check_silence(sessions, 0)
    owner.set_isolation(False)
    check_replies(sessions)
    fleet.wait_until_complete()


def test_a_stopped_process_does_not_expire_its_server(create_fleet):
    fleet = create_fleet()
    fleet.start_daemons(owner_timeout_s=1)
    owner, forwarder, _ = fleet.servers
    sessions = open_moved_sessions(fleet)
    owner.node.process.send_signal(signal.SIGSTOP)
    try:
        time.sleep(6)
        assert "is stale" in forwarder.get_directory()["problems"][0]
        check_sessions(sessions)
    finally:
        owner.node.process.send_signal(signal.SIGCONT)


def test_only_a_dead_owners_clients_are_reset(create_fleet):
    fleet = create_fleet()
    fleet.start_daemons(owner_timeout_s=1)
    owner, forwarder, survivor = fleet.servers
    fleet.set_next_hops(survivor)
    surviving_sessions = fleet.open_sessions()
    lost_sessions = open_moved_sessions(fleet)
    owner.set_isolation(True)
    wait_until(lambda: forwarder.get_peer(owner)["state"] == "expired", "an expired peer")
    send_requests(lost_sessions)
    check_resets(lost_sessions)
    check_sessions(surviving_sessions)
    wait_until(lambda: owner.get_peer(forwarder)["state"] == "silent", "a silent peer")
    time.sleep(7)
    # Hearing no majority, the isolated server must not conclude that the others have died.
    assert {peer["state"] for peer in owner.get_directory()["peers"].values()} == {"silent"}


def test_an_owner_that_has_lost_its_sessions_resets_their_clients(pair):
    pair.start_daemons()
    sessions = open_moved_sessions(pair)
    pair.servers[0].set_isolation(True)
    pair.servers[0].destroy_connections()
    pair.servers[0].set_isolation(False)
    send_requests(sessions)
    check_resets(sessions)


def test_a_new_server_waits_for_the_feeds_for_at_most_the_owner_timeout(pair):
    owner, new_server = pair.servers
    owner.start_daemon()
    wait_until(owner.is_ready)
    sessions = pair.open_sessions()
    owner.set_isolation(True)
    start_time = time.monotonic()
    new_server.start_daemon(owner_timeout_s=5)
    wait_until(new_server.is_ready)
    assert time.monotonic() - start_time >= 5
    pair.set_next_hops(new_server)
    send_requests(sessions)
    check_silence(sessions, 1)
    owner.set_isolation(False)
    check_replies(sessions)


def test_setting_peer_on_a_live_fleet_covers_its_open_sessions(pair):
    for server in pair.servers:
        server.start_daemon(peer=[])
        wait_until(server.is_ready)
    sessions = pair.open_sessions()
    assert "needs a restart" in pair.servers[0].reload_options()
    for server in pair.servers:
        server.node.stop()
        server.start_daemon()
        wait_until(server.is_ready)
    pair.set_next_hops(pair.servers[1])
    check_sessions(sessions)


@pytest.mark.parametrize("syn_cookies", ["auto", "always"])
def test_handshakes_in_flight_open_once(pair, syn_cookies):
    pair.start_daemons(syn_cookies=syn_cookies)
    with drop_client_segments(pair, ONLY_ACKS):
        sessions = [pair.connect(service) for service in SERVICES * 5]
        pair.set_next_hops(pair.servers[1])
    for server in (pair.servers[1], pair.servers[0]):
        pair.set_next_hops(server)
        check_sessions(sessions)
    assert pair.count_connections() == len(sessions)


@pytest.mark.parametrize("service", SERVICES)
def test_a_later_segment_opens_a_connection_whose_request_has_awaited_the_feeds(pair, service):
    """The bare ACK and the request's retransmissions are lost. The ACK of a repeated SYN-ACK is not."""
    pair.start_daemons()
    server, peer = pair.servers
    with drop_client_segments(pair, REPEATED_REQUESTS, "retransmissions"):
        with drop_client_segments(pair, "tcp flags == ack"):
            session = pair.connect(service)
            send_requests([session])
            wait_until(lambda: server.count_packets("awaiting_feeds") == 1, "the request's drop")
        wait_until(lambda: pair.count_connections() == 1, "the connection")
        pair.wait_for_entries(peer, server, 1)
        pair.set_next_hops(peer)
    check_replies([session])
    assert [len(member.application.peers) for member in pair.servers] == [1, 0]


def test_a_session_that_moves_before_its_first_request_opens_once(pair):
    pair.start_daemons(syn_cookies="always")
    for index, service in enumerate(SERVICES * 4):
        pair.set_next_hops(pair.servers[0])
        session = pair.connect(service)
        wait_until(lambda: pair.count_connections() > index)
        pair.set_next_hops(pair.servers[1])
        check_sessions([session])
    assert [len(server.application.peers) for server in pair.servers] == [8, 0]


@contextlib.contextmanager
def capture_client_segments(fleet, family):
    """Yield a function that returns the clients' next segment with a TCP flag."""
    fleet.clients.run_command("ethtool", "-K", INTERFACE, "tx", "off")
    with fleet.clients.create_socket(socket.AF_PACKET, socket.SOCK_DGRAM) as capture:
        capture.bind((INTERFACE, 3))
        packets = ((IP, IPv6)[family](data) for data in iter(lambda: capture.recv(2048), b"")
                   if data[0] >> 4 == (4, 6)[family])
        yield lambda flag: next(packet for packet in packets if TCP in packet
                                and packet[TCP].dport == SERVICE_PORT and flag in packet[TCP].flags)


def capture_served_request(fleet, family, source_port=0):
    """The packet of a session's first request. The session is aborted."""
    with capture_client_segments(fleet, family) as take_segment:
        session = fleet.connect(SERVICES[family], source_port)
        check_sessions([session])
        request = take_segment("P")
    abort_session(session)
    return request


def repeat_packet_until(fleet, packet, condition):
    wait_until(lambda: send_raw_packets(fleet.clients, [packet]) or condition(), "the packet's effect")


@FAMILIES
@pytest.mark.parametrize("stopped_index", [0, 1], ids=["owner", "other"])
def test_a_replayed_request_is_served_once_while_a_process_is_down(pair, family, stopped_index):
    pair.start_daemons()
    owner, other = pair.servers
    pair.servers[stopped_index].kill_daemon()
    running, event = ((other, "forwarded"), (owner, "received"))[stopped_index]
    requests = [capture_served_request(pair, family) for _ in range(8)]  # so each server arbitrates some
    pair.set_next_hops(other)
    for request in requests:
        count = running.count_packets(event)
        repeat_packet_until(pair, request,
                            lambda: running.count_packets(event) > count or other.application.peers)
    for _ in range(10):  # past the process's repeat and the arbiter's timeout
        send_raw_packets(pair.clients, requests)
        time.sleep(0.25)
    assert [len(server.application.peers) for server in pair.servers] == [8, 0]


@pytest.mark.slow
@FAMILIES
def test_servers_that_cannot_reach_each_other_both_serve_a_replayed_request(pair, family):
    """A limit: the second server cannot tell this from a lost ACK, and must not wait for the first."""
    pair.start_daemons()
    drop_peer_packets(pair, "tcp, udp")
    for server, other in (pair.servers, pair.servers[::-1]):
        wait_until(lambda: server.get_peer(other)["state"] == "silent", "a silent peer")
    request = capture_served_request(pair, family)
    pair.set_next_hops(pair.servers[1])
    repeat_packet_until(pair, request, lambda: pair.count_connections() == 2)


@FAMILIES
def test_a_replayed_request_is_served_by_no_other_server(pair, family):
    owner, other = pair.servers
    owner.start_daemon(syn_cookies="always")
    wait_until(owner.is_ready)
    request = capture_served_request(pair, family)
    other.start_daemon()  # so it learns of the session from a snapshot
    pair.wait_until_complete()
    pair.set_next_hops(other)
    for count in (1, 2, 3):
        send_raw_packets(pair.clients, [request])
        wait_until(lambda: owner.count_packets("received") >= count, "the replay")
        time.sleep(0.3)
    assert pair.count_connections() == 1


@pytest.mark.parametrize("service", SERVICES)
def test_a_reused_port_leads_to_its_newest_session(create_fleet, service):
    fleet = create_fleet()
    first, second, third = fleet.servers
    for server in (first, second):
        server.start_daemon(peer=[])
        wait_until(server.is_ready)
    fleet.set_next_hops(first)
    abandoned_session = fleet.connect(service, 20_000)
    check_sessions([abandoned_session])
    with drop_client_segments(fleet, ""):
        abort_session(abandoned_session)
    time.sleep(2)
    fleet.set_next_hops(second)
    session = fleet.connect(service, 20_000)
    check_sessions([session])
    # The older claim arrives last.
    for server in (third, second, first):
        if server.node:
            server.node.stop()
        server.start_daemon()
        wait_until(server.is_ready)
    fleet.wait_until_complete()
    for server in (third, first, second):
        fleet.set_next_hops(server)
        check_sessions([session])


def test_a_restart_gives_an_abandoned_translated_session_no_precedence(create_fleet):
    """Conntrack has no time of opening. The first server's process is down while both sessions open."""
    def open_sessions(server):
        fleet.set_next_hops(server)
        sessions = [fleet.connect(service, 20_000 + index) for index, service in enumerate(SERVICES)]
        check_sessions(sessions)
        return sessions

    fleet = create_fleet()
    first, second, third = fleet.servers
    first.redirect_port()
    fleet.start_daemons()
    first.kill_daemon()
    abandoned_sessions = open_sessions(first)
    with drop_client_segments(fleet, ""):
        for session in abandoned_sessions:
            abort_session(session)
    time.sleep(0.3)  # so that the servers can order the openings
    sessions = open_sessions(second)
    first.start_daemon()
    fleet.wait_until_complete()
    first.kill_daemon()
    wait_until(lambda: third.get_peer(first)["state"] != "current", "a stale feed")
    first.start_daemon()
    fleet.wait_until_complete()
    fleet.set_next_hops(third)
    check_sessions(sessions)


@pytest.mark.parametrize("service", SERVICES)
@pytest.mark.parametrize("is_completion_seen", [True, False])
def test_a_port_is_reused_again_and_again_after_a_move(pair, service, is_completion_seen):
    """The second server answers each SYN, and the first one, which has claimed the tuple, opens it."""
    for server in pair.servers:
        load_ruleset(server.namespace, STATEFUL_FIREWALL)
    pair.start_daemons()
    owner, forwarder = pair.servers
    for _ in range(4):
        with contextlib.nullcontext() if is_completion_seen else drop_client_segments(pair, ONLY_ACKS):
            session = pair.connect(service, 20_000)
            if not is_completion_seen:
                pair.set_next_hops(owner)
        check_sessions([session])
        abort_session(session)
        pair.wait_for_entries(forwarder, owner, 1)
        wait_until(lambda: owner.namespace.run_command("ss", "-Htn", "dport = :20000") == "", "the abort")
        if is_completion_seen:
            assert forwarder.namespace.run_command("ss", "-Htn", "state", "syn-recv", "dport = :20000") == ""
        pair.set_next_hops(forwarder)
    assert [len(server.application.peers) for server in pair.servers] == [4, 0]


@FAMILIES
@pytest.mark.parametrize("syn_cookies, peer_family, has_processes",
                         [("auto", 4, True), ("always", 6, False)])
def test_a_repeated_bare_ack_opens_one_connection(create_fleet, family, syn_cookies, peer_family,
                                                  has_processes):
    """The copy stands for the answer to a repeated SYN-ACK, just after a change of routes."""
    fleet = create_fleet(peer_family=peer_family)
    greet_clients(fleet)
    first, second, _ = fleet.servers
    fleet.set_next_hops(first)
    fleet.start_daemons(syn_cookies=syn_cookies)
    for server in [] if has_processes else fleet.servers:
        server.kill_daemon()
    copy_bare_acks(fleet, family, second)
    sessions = [fleet.connect(SERVICES[family]) for _ in range(30)]
    check_greetings(sessions)
    time.sleep(1)  # past the process's repeat and the arbiter's timeout
    assert fleet.count_sockets() == len(sessions)


@FAMILIES
def test_an_ack_that_has_waited_for_its_key_opens_no_second_connection(pair, tmp_path, family):
    """A clock that is slots behind stands for a key that comes late."""
    owner, late = pair.servers
    owner_clock, late_clock = (FakeClock(tmp_path / name) for name in ("owner", "late"))
    owner.start_daemon(owner_clock.environment)
    late.start_daemon(late_clock.environment)
    pair.wait_until_complete()
    copy_bare_acks(pair, family, late)
    sessions = []

    def hold_and_submit_ack():
        """False if the server has had the key after all, or if a stall has outlasted the hold."""
        offset_s = 300 * (len(sessions) + 1)
        owner_clock.set_offset(offset_s)
        time.sleep(1.5)
        held_count = late.count_decisions("awaiting_key")
        sessions.append(pair.connect(SERVICES[family]))
        time.sleep(0.5)
        is_held = late.count_decisions("awaiting_key") > held_count
        forwarded_count = late.count_packets("forwarded")
        late_clock.set_offset(offset_s)
        time.sleep(1.5)
        assert pair.count_sockets() <= len(sessions)
        return is_held and late.count_packets("forwarded") > forwarded_count

    wait_until(hold_and_submit_ack, "a held ACK to go to its owner", 60)


@pytest.mark.parametrize("service", SERVICES)
def test_segments_that_arrive_before_the_arbiters_answer_are_not_lost(pair, service):
    """The router delays the queries until the client has sent three segments, and drops all later ones."""
    pair.start_daemons(syn_cookies="always")
    server = pair.servers[0]
    pair.clients.run_command("ethtool", "-K", INTERFACE, "tx", "off")
    capture = pair.enter_context(pair.router.create_socket(socket.AF_PACKET, socket.SOCK_DGRAM))
    capture.bind((server.router_interface, 0x0800))

    def open_through_arbiter():
        """False if the server is its own arbiter, or if this machine has stalled between the segments."""
        drop_peer_packets(pair, "udp")
        with drop_client_segments(pair, "tcp flags & psh == psh numgen inc mod 1000000 > 2"):
            session = pair.connect(service, options=[(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)])
            for part in (b"a", b"b", b"c"):
                session.sendall(part)
            pair.router.run_command("nft", "delete", "table", "inet", "peers")
            queries = take_datagrams(capture)
            send_raw_packets(pair.router, queries)
            port = session.getsockname()[1].to_bytes(2, "big") + SERVICE_PORT.to_bytes(2, "big")
            if {b"a", b"b", b"c"} - {bytes(query)[-1:] for query in queries if port in bytes(query)}:
                return False
            assert receive_exactly(session, 3) == b"abc"
            return True

    wait_until(open_through_arbiter, "a connection whose segments have followed its query")


def test_clients_that_wait_for_a_greeting_are_served_if_no_arbiter_answers(pair):
    greet_clients(pair)
    pair.start_daemons(syn_cookies="always")
    drop_peer_packets(pair, "udp")
    check_greetings([pair.connect(service) for service in SERVICES * 20])
    server = pair.servers[0]
    assert server.count_packets("queried") > 0 and server.count_packets("unarbitrated") > 0
    wait_until(lambda: check_greetings([pair.connect(SERVICES[0])])
               or "UDP port" in "".join(server.get_directory()["problems"]), "the problem")


def test_the_late_answers_of_a_slow_arbiter_open_no_second_connection(pair):
    """The router delays the queries until the server has given up on them."""
    greet_clients(pair)
    pair.start_daemons(syn_cookies="always")
    server, arbiter = pair.servers
    capture = pair.enter_context(pair.router.create_socket(socket.AF_PACKET, socket.SOCK_DGRAM))
    capture.bind((server.router_interface, 0x0800))
    drop_peer_packets(pair, "udp")
    sessions = [pair.connect(service) for service in SERVICES * 20]
    queries = take_datagrams(capture)
    check_greetings(sessions)
    for session in sessions[::2]:
        abort_session(session)
    pair.router.run_command("nft", "delete", "table", "inet", "peers")
    send_raw_packets(pair.router, queries)
    wait_until(lambda: arbiter.count_packets("answered") >= len(queries) > 0, "the answers")
    # The answers have also ended the time for which the arbiter is skipped.
    query_count = server.count_packets("queried")
    check_greetings([pair.connect(service) for service in SERVICES * 20])
    assert server.count_packets("queried") > query_count
    wait_until(lambda: pair.count_connections() == 80, "the application's count")
    assert server.count_decisions("accepted") == 80


@pytest.mark.parametrize("has_claims", [True, False], ids=["claims", "no_claims"])
def test_after_a_change_of_arbiters_only_its_claim_keeps_a_request_from_being_served_again(create_fleet,
                                                                                           has_claims):
    """Without the claim it is a limit: a third of the handshakes have a new arbiter."""
    fleet = create_fleet()
    owner, other, new_server = fleet.servers
    for server in (owner, other):
        server.start_daemon()
    for server, peer in ((owner, other), (other, owner)):
        wait_until(lambda: server.is_ready() and server.get_peer(peer)["state"] == "current", "a feed")
    fleet.set_next_hops(owner)
    if not has_claims:
        owner.kill_daemon()
    requests = [capture_served_request(fleet, index % 2) for index in range(40)]
    if has_claims:
        fleet.wait_for_entries(other, owner, len(requests))
    new_server.start_daemon()
    for server, peer in ((new_server, other), (other, new_server)):
        wait_until(lambda: server.get_peer(peer).get("state") == "current", "a feed")
    fleet.set_next_hops(other)
    for request in requests:
        count = other.count_packets("forwarded") + len(other.application.peers)
        repeat_packet_until(fleet, request,
                            lambda: other.count_packets("forwarded") + len(other.application.peers) > count)
    wait_until(lambda: has_claims or other.application.peers, "a second opening")
    assert other.count_decisions("accepted") < (1 if has_claims else len(requests))


@pytest.mark.parametrize("is_process_down", [True, False], ids=["down", "restart"])
def test_the_next_process_repeats_a_lost_query(pair, is_process_down):
    greet_clients(pair)
    pair.start_daemons(syn_cookies="always")
    server = pair.servers[0]
    drop_peer_packets(pair, "udp")
    if is_process_down:
        server.kill_daemon()
    sessions = [pair.connect(service) for service in SERVICES * 20]
    if not is_process_down:
        time.sleep(0.3)  # so the process has seen the queries, but has normally not given up on the arbiter
        server.kill_daemon()
    server.start_daemon()
    check_greetings(sessions)
    assert pair.count_connections() == len(sessions)


def test_an_aggregate_that_returns_from_its_arbiter_removes_its_half_open_socket(pair):
    """The bare ACKs are lost. With its process paused, the server does not drop a request for the feeds."""
    pair.start_daemons()
    server = pair.servers[0]
    server.node.process.send_signal(signal.SIGSTOP)
    try:
        time.sleep(1.5)
        with drop_client_segments(pair, "tcp flags == ack"):
            sessions = [pair.connect(service) for service in SERVICES * 20]
            for session in sessions:
                session.sendall(b"x" * 3000)
        assert all(receive_exactly(session, 3000) == b"x" * 3000 for session in sessions)
    finally:
        server.node.process.send_signal(signal.SIGCONT)
    assert server.count_packets("queried") > 0
    assert server.get_status()["counters"]["steering"]["rewrite_paused"] == 0


@FAMILIES
def test_an_aggregate_from_a_peer_opens_its_connection_behind_a_stateful_firewall(pair, family):
    """As a filter would, the other server answers the SYNs. The bare ACKs' queries are lost."""
    server, other = pair.servers
    load_ruleset(server.namespace, STATEFUL_FIREWALL)
    pair.start_daemons(syn_cookies="always")
    load_ruleset(pair.router, f"""table {("ip", "ip6")[family]} syns {{ chain divert {{
        type filter hook prerouting priority 0;
        iif clients tcp flags syn dup to {other.addresses[family]} device {other.router_interface} drop;
        }}; }}
        table inet peers {{ chain forward {{ type filter hook forward priority 0;
        udp dport {PEER_PORT} meta length < 1000 drop; }}; }}""")
    sessions = []
    for _ in range(30):  # so the other server arbitrates some
        sessions.append(pair.connect(SERVICES[family]))
        sessions[-1].sendall(b"x" * 3000)
    assert all(receive_exactly(session, 3000) == b"x" * 3000 for session in sessions)
    assert server.count_packets("queried") > 0
    assert server.get_status()["counters"]["steering"]["open_failed"] == 0


def defer_accepts(fleet):
    for server in fleet.servers:
        server.listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 30)


@pytest.mark.parametrize("service", SERVICES)
def test_a_deferred_accept_waits_for_the_request_and_not_for_the_feeds(pair, service):
    defer_accepts(pair)
    pair.start_daemons()
    server = pair.servers[0]
    idle_sessions = [pair.connect(service) for _ in range(20)]  # so each server arbitrates some
    for _ in range(20):
        check_sessions([pair.connect(service)])
    assert pair.count_connections() == 20
    check_sessions(idle_sessions)
    assert server.count_packets("awaiting_feeds") == 0
    assert pair.count_connections() == 40


@pytest.mark.parametrize("service", SERVICES)
def test_a_deferred_handshake_is_claimed_and_so_opens_once_without_its_arbiter(pair, service):
    defer_accepts(pair)
    pair.start_daemons()
    owner, other = pair.servers
    sessions = [pair.connect(service) for _ in range(20)]
    pair.wait_for_entries(other, owner, len(sessions))
    # Byte 11 of the datagram is its kind, and 3 is a query.
    load_ruleset(pair.router, f"""table inet peers {{ chain forward {{ type filter hook forward priority 0
        udp dport {PEER_PORT} @th,88,8 == 3 drop; }}; }}""")
    for server in (other, owner):
        pair.set_next_hops(server)
        check_sessions(sessions)
    assert [len(server.application.peers) for server in pair.servers] == [len(sessions), 0]


def test_the_next_process_repeats_a_lost_query_after_thousands_of_answered_ones(pair):
    pair.start_daemons(syn_cookies="always")
    server = pair.servers[0]
    server.replace_listener()
    server.listener.settimeout(TIMEOUT_S)
    server.kill_daemon()
    for port in range(20_000, 28_000):  # the other server arbitrates half of them
        with pair.connect(SERVICES[port % 2], port), server.listener.accept()[0] as connection:
            abort_session(connection)
    greet_clients(pair)
    drop_peer_packets(pair, "udp")
    sessions = [pair.connect(service) for service in SERVICES * 20]
    server.start_daemon()
    check_greetings(sessions)


def claim_tuples(fleet, owner, reader):
    """Leave `owner` the claims of two closed sessions, and return a function that reuses their tuples."""
    def connect_clients():
        return [fleet.connect(service, 20_000 + index) for index, service in enumerate(SERVICES)]

    sessions = connect_clients()
    check_greetings(sessions)
    for session in sessions:
        abort_session(session)
    wait_until(lambda: fleet.count_sockets() == 0, "the aborts")
    fleet.wait_for_entries(reader, owner, 2)
    return connect_clients


@pytest.mark.parametrize("fault", ["none", "loss", pytest.param("silence", marks=pytest.mark.slow)])
@pytest.mark.parametrize("event", ["forwarded", "handed_off"])
def test_a_client_whose_ack_goes_to_a_peer_gets_its_greeting(pair, event, fault):
    greet_clients(pair)
    pair.start_daemons(syn_cookies="always")
    receiver, sender = pair.servers
    if event == "forwarded":
        connect_clients = claim_tuples(pair, receiver, sender)
    else:
        wait_until(lambda: sender.get_peer(receiver)["is_accepting"], "an accepting peer")
        sender.run_syntick("server", "drain")

        def connect_clients():
            return [pair.connect(service) for service in SERVICES * 10]

    pair.set_next_hops(sender)
    if fault == "loss":
        # Byte 11 of the datagram is its kind, and 1 and 2 are a moved segment and a handoff.
        load_ruleset(pair.router, f"""table inet peers {{ chain forward {{ type filter hook forward priority 0
            udp dport {PEER_PORT} @th,88,8 < 3 numgen inc mod 1000000 < 2 drop; }}; }}""")
    elif fault == "silence":
        receiver.set_isolation(True)
    sessions = connect_clients()
    check_greetings(sessions)
    assert pair.count_sockets() == len(sessions)


@pytest.mark.slow
def test_a_claimed_handoff_is_not_opened_again_when_its_receiver_is_cut_off(pair):
    pair.start_daemons(syn_cookies="always")
    receiver, sender = pair.servers
    wait_until(lambda: sender.get_peer(receiver)["is_accepting"], "an accepting peer")
    sender.run_syntick("server", "drain")
    pair.set_next_hops(sender)
    sessions = [pair.connect(service) for service in SERVICES * 5]
    wait_until(lambda: pair.count_connections() == len(sessions), "the connections")
    pair.wait_for_entries(sender, receiver, len(receiver.application.peers))
    drop_peer_packets(pair, "tcp, udp")
    wait_until(lambda: sender.get_peer(receiver)["state"] == "silent", "a silent peer")
    time.sleep(2.5)  # past two of the process's repeats
    assert pair.count_sockets() == len(sessions)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T17: an earlier claim is no receipt")
def test_a_forwarded_ack_is_not_opened_again_when_its_owner_is_cut_off(pair):
    pair.start_daemons(syn_cookies="always")
    owner, sender = pair.servers
    ports = range(20_000, 20_040)  # the sender arbitrates half of them, and those open once
    sessions = [pair.connect(SERVICES[port % 2], port) for port in ports]
    check_sessions(sessions)
    for session in sessions:
        abort_session(session)
    pair.wait_for_entries(sender, owner, len(ports))
    pair.set_next_hops(sender)
    drop_peer_packets(pair, "tcp")
    for port in ports:
        pair.connect(SERVICES[port % 2], port)
    wait_until(lambda: sender.get_peer(owner)["state"] == "silent", "a silent peer")
    with contextlib.suppress(LabError):
        wait_until(lambda: sender.application.peers, "a second opening", 10)
    assert pair.count_sockets() == len(ports)


@pytest.mark.parametrize("service", SERVICES)
def test_a_moved_handshake_needs_its_first_segment_only_once(pair, service):
    """The bare ACK and the request's retransmissions are lost, and the flow moves twice."""
    pair.start_daemons()
    first, second = pair.servers
    with drop_client_segments(pair, "tcp flags == ack"):
        with drop_client_segments(pair, REPEATED_REQUESTS, "retransmissions"):
            session = pair.connect(service)
            pair.set_next_hops(second)
            send_requests([session])
            wait_until(lambda: pair.count_connections() == 1, "the connection")
            pair.set_next_hops(first)
        check_replies([session])
    assert [len(server.application.peers) for server in pair.servers] == [0, 1]


@FAMILIES
def test_a_reset_ends_a_handshake_whose_request_awaits_the_feeds(pair, family):
    pair.start_daemons()
    server = pair.servers[0]

    def abort_waiting_request():
        """Return the request, unless a stall of this machine has let it open before its RST."""
        with drop_client_segments(pair, "tcp flags & syn == 0"):
            with capture_client_segments(pair, family) as take_segment:
                session = pair.connect(SERVICES[family])
                send_requests([session])
                request = take_segment("P")
                abort_session(session)
                reset = take_segment("R")
        opening_count = server.count_decisions("accepted")
        send_raw_packets(pair.clients, [request, reset])
        return (request, opening_count) if server.count_decisions("accepted") == opening_count else None

    request, opening_count = wait_until(abort_waiting_request, "an aborted handshake")
    repeat_packet_until(pair, request, lambda: server.count_decisions("replay") > 2
                        or server.count_decisions("accepted") > opening_count)
    assert server.count_decisions("accepted") == opening_count


@pytest.mark.slow
def test_a_client_reuses_a_silent_servers_tuple_but_no_request_is_served_again(pair):
    pair.start_daemons(syn_cookies="always")  # as behind a filter, no half-open socket shows a new handshake
    owner, other = pair.servers
    ports = range(20_000, 20_008)
    requests = [capture_served_request(pair, port % 2, port) for port in ports]
    pair.wait_for_entries(other, owner, len(ports))
    owner.set_isolation(True)
    pair.set_next_hops(other)
    wait_until(lambda: other.get_peer(owner)["state"] == "silent", "a silent peer")
    send_raw_packets(pair.clients, requests)
    wait_until(lambda: other.count_packets("forwarded") >= len(requests), "the copies")
    check_sessions([pair.connect(SERVICES[port % 2], port) for port in ports])
    assert len(other.application.peers) == len(ports)


def test_keepalives_open_a_connection_whose_ack_was_lost_but_not_a_moved_one(pair):
    pair.start_daemons(syn_cookies="always")
    first, second = pair.servers
    moved_sessions = [pair.connect(service, options=KEEPALIVES) for service in SERVICES]
    wait_until(lambda: pair.count_connections() == 2, "the connections")
    pair.set_next_hops(second)
    with drop_client_segments(pair, "tcp flags == ack"):
        sessions = [pair.connect(service, options=KEEPALIVES) for service in SERVICES]
    wait_until(lambda: pair.count_connections() >= 4, "the connections")
    check_sessions(sessions + moved_sessions)
    assert [len(server.application.peers) for server in pair.servers] == [2, 2]


@pytest.mark.parametrize("service", SERVICES)
def test_keepalives_open_a_connection_on_a_tuple_in_time_wait(pair, service):
    pair.start_daemons(syn_cookies="always")
    server = pair.servers[0]
    server.replace_listener()
    server.application = Application(server.listener, "close")
    with pair.connect(service, 20_000) as session:
        assert session.recv(1) == b""
    wait_until(lambda: pair.clients.run_command("ss", "-Htn", "state", "connected") == "", "the close")
    with drop_client_segments(pair, "tcp flags == ack"):
        session = pair.connect(service, 20_000)
    for option in KEEPALIVES:
        session.setsockopt(*option)
    assert session.recv(1) == b""
    assert len(server.application.peers) == 2


def test_xdp_passes_moved_sessions_in_a_flood_and_nothing_forged_is_forwarded(pair):
    for server in pair.servers:
        server.enable_xdp()
    pair.start_daemons(xdp=True)
    forwarder = pair.servers[1]
    pair.set_next_hops(forwarder)
    template = bytes(make_segment(0, "A"))
    sender = pair.clients.create_socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    pair.enter_context(sender)

    def send_forged_segments():
        """Return how many XDP has dropped so far."""
        for port in range(1024, 11_024):
            fields = struct.pack("!HH", port, SERVICE_PORT) + os.urandom(8)
            sender.sendto(template[:20] + fields + template[32:], (SERVICE_ADDRESSES[0], 0))
        return forwarder.get_status()["counters"]["xdp_frames"]["dropped"]

    wait_until(send_forged_segments, "XDP to drop forged segments")
    assert forwarder.count_packets("forwarded") == 0
    sessions = open_moved_sessions(pair, 200)
    drop_count = send_forged_segments()
    wait_until(lambda: send_forged_segments() > drop_count, "XDP to drop forged segments")
    forwarded_count = forwarder.count_packets("forwarded")
    for session in sessions * 5:
        session.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        session.sendall(b"x")
    assert all(receive_exactly(session, 5) == b"xxxxx" for session in sessions)
    assert forwarder.count_packets("forwarded") > forwarded_count


def test_a_node_with_another_keyring_reads_no_feed_and_delivers_no_packet(pair, tmp_path):
    owner, stranger = pair.servers
    run_syntick("keys", "init", "--keyring", tmp_path / "other.toml")
    owner.start_daemon(owner_timeout_s=1)
    stranger.start_daemon(keyring=str(tmp_path / "other.toml"))
    wait_until(owner.is_ready)
    session = pair.open_sessions(1)[0]
    for server in pair.servers:
        wait_until(lambda: "same keyring" in "".join(server.get_directory()["problems"]), "a refused feed")
    assert stranger.get_peer(owner)["entries"] == owner.get_directory()["subscribers"] == 0
    segment = bytes(make_segment(session.getsockname()[1], "R"))
    with stranger.namespace.create_socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        for datagram in [b"", b"\0\0\0\1", *(b"\0\0\0\1" + os.urandom(8) + segment for _ in range(98))]:
            sender.sendto(datagram, (owner.addresses[0], PEER_PORT))
    wait_until(lambda: owner.count_packets("bad_tag") == 100, "the refusals")
    assert owner.count_packets("received") == 0


def test_moved_sessions_depend_on_no_foreign_program_and_no_service_interface(pair):
    """The peers have a link of their own, and a program that ends the list precedes the server's start."""
    owner, forwarder = pair.servers
    owner.namespace.run_ip(f"link add peers type veth peer name peers netns {forwarder.namespace.path}")
    for index, server in enumerate(pair.servers):
        server.namespace.run_ip("link set peers up")
        server.namespace.add_addresses("peers", f"198.19.0.{index + 1}/24")
        server.addresses += (f"198.19.0.{index + 1}",)
        attach_tcx_program(server.namespace, INTERFACE, [], TCX_PASS)
    pair.start_daemons(peer=["198.19.0.1:7000", "198.19.0.2:7001"])
    sessions = open_moved_sessions(pair)
    attach_tcx_program(forwarder.namespace, INTERFACE, [], is_first=True)
    foreign_id = list_tcx_programs(forwarder.namespace, INTERFACE)[0]
    wait_until(lambda: list_tcx_programs(forwarder.namespace, INTERFACE)[2:3] == [foreign_id])
    check_sessions(sessions)


@pytest.mark.parametrize("syn_cookies", ["auto", "always"])
@pytest.mark.parametrize("condition", ["full", "no_listener"])
def test_a_peer_serves_a_completion_that_this_server_cannot_take(pair, condition, syn_cookies):
    pair.start_daemons(syn_cookies=syn_cookies)
    server, peer = pair.servers
    server.replace_listener()  # which nobody accepts from
    wait_until(server.is_ready)
    wait_until(lambda: server.get_peer(peer)["is_accepting"], "an accepting peer")
    queued_sessions = [pair.connect(service) for service in SERVICES] if condition == "full" else []
    with drop_client_segments(pair, ONLY_ACKS):
        sessions = [pair.connect(service) for service in SERVICES * 5]
        if condition == "full":
            server.listener.listen(1)
        else:
            close_listener(server.listener)
    check_sessions(sessions)
    assert len(peer.application.peers) == len(sessions)
    if condition == "full":
        server.application = Application(server.listener, "echo")
    check_sessions(sessions + queued_sessions)
    assert pair.count_connections() == len(sessions + queued_sessions)


def test_detach_and_reload_refuse_while_sessions_are_moved(pair):
    pair.start_daemons()
    sessions = open_moved_sessions(pair, 4)
    detach_arguments = ("server", "detach", "--interface", INTERFACE, "--drain-time-s", 0.1)
    for server in pair.servers:
        assert "4 moved sessions" in server.run_syntick(*detach_arguments, expected_code=1).stderr
        assert "4 moved sessions" in server.reload_options(peer=[])
        wait_until(lambda: server.get_directory()["moved_sessions"] == 4, "the count in /status")
    check_sessions(sessions)
    for session in sessions:
        abort_session(session)
    owner, forwarder = pair.servers
    wait_until(lambda: forwarder.reload_options(peer=[]) == "", "the end of the moved sessions")
    wait_until(lambda: len(list_tcx_programs(forwarder.namespace, INTERFACE)) == 1, "the program's removal")
    assert forwarder.reload_options() == ""
    pair.wait_until_complete()
    owner.run_syntick(*detach_arguments)
    assert list_tcx_programs(owner.namespace, INTERFACE) == []


def test_a_session_that_has_been_idle_since_its_move_does_not_count_as_moved(pair):
    """A limit: no server knows where the router would send a segment."""
    pair.start_daemons()
    owner, forwarder = pair.servers
    sessions = pair.open_sessions(2)
    wait_until(lambda: "timer" not in owner.namespace.run_command("ss", "-Htno", f"sport = :{SERVICE_PORT}"),
               "the clients' last ACKs")
    pair.set_next_hops(forwarder)
    assert forwarder.reload_options(peer=[]) == ""
    wait_until(lambda: len(list_tcx_programs(forwarder.namespace, INTERFACE)) == 1, "the program's removal")
    send_requests(sessions)
    check_resets(sessions)


@pytest.mark.parametrize("service", SERVICES)
def test_a_drained_server_takes_no_client_on_a_tuple_that_it_has_claimed(pair, service):
    pair.start_daemons()
    drained, peer = pair.servers
    session = pair.connect(service, 20_000)
    check_sessions([session])
    abort_session(session)
    pair.wait_for_entries(peer, drained, 1)
    wait_until(lambda: drained.get_peer(peer)["is_accepting"], "an accepting peer")
    drained.run_syntick("server", "drain")
    pair.set_next_hops(peer)
    check_sessions([pair.connect(service, 20_000)])
    assert [len(server.application.peers) for server in pair.servers] == [1, 1]


@pytest.mark.parametrize("service", SERVICES)
def test_a_server_without_a_listener_hands_off_a_client_on_a_tuple_in_time_wait(pair, service):
    pair.start_daemons()
    stopped, peer = pair.servers
    stopped.replace_listener()
    stopped.application = Application(stopped.listener, "close")
    with pair.connect(service, 20_000) as session:
        assert session.recv(1) == b""
    wait_until(lambda: pair.clients.run_command("ss", "-Htn", "state", "connected") == "", "the close")
    pair.wait_for_entries(peer, stopped, 1)
    close_listener(stopped.listener)
    wait_until(lambda: stopped.get_peer(peer)["is_accepting"], "an accepting peer")
    pair.set_next_hops(peer)
    check_sessions([pair.connect(service, 20_000)])


def test_a_reload_adds_a_peer(pair):
    owner, forwarder = pair.servers
    owner.start_daemon()
    forwarder.start_daemon(peer=[forwarder.addresses[0]])
    pair.wait_until_complete(forwarder)
    wait_until(owner.is_ready)
    assert "listed twice" in forwarder.reload_options(peer=[owner.addresses[0]] * 2)
    assert forwarder.reload_options() == ""
    open_moved_sessions(pair)


def test_a_server_without_a_listener_refuses_no_client_while_a_peer_has_one(create_fleet):
    fleet = create_fleet()
    server, other, peer = fleet.servers
    for stopped in (server, other):
        close_listener(stopped.listener)
    for member in fleet.servers:
        member.start_daemon()
    fleet.wait_until_complete(peer)
    wait_until(lambda: server.get_peer(peer).get("is_accepting"), "an accepting peer")
    fleet.set_next_hops(server)
    sessions = fleet.open_sessions()
    assert len(peer.application.peers) == len(sessions)
    close_listener(peer.listener)
    wait_until(lambda: not server.get_peer(peer)["is_accepting"], "the last listener's end")
    for service in SERVICES:
        with pytest.raises(ConnectionRefusedError):
            fleet.connect(service)
    check_sessions(sessions)


def test_a_peer_serves_the_completions_that_an_unready_server_gets(pair):
    unready, peer = pair.servers
    load_ruleset(unready.namespace, f"""table inet zones {{ chain raw {{
        type filter hook prerouting priority raw; tcp dport {SERVICE_PORT} ct zone set 5; }}; }}""")
    load_ruleset(unready.namespace, STATEFUL_FIREWALL)
    for server in pair.servers:
        server.start_daemon()
    wait_until(lambda: unready.get_directory()["is_complete"] and unready.get_peer(peer)["is_accepting"])
    pair.set_next_hops(peer)
    with drop_client_segments(pair, ONLY_ACKS):
        sessions = [pair.connect(service) for service in SERVICES * 5]
        pair.set_next_hops(unready)
    check_sessions(sessions)
    assert not unready.is_ready()
    assert [len(server.application.peers) for server in pair.servers] == [0, len(sessions)]


def test_a_published_port_is_offered_no_handoff(create_fleet):
    fleet = create_fleet()
    server, published, peer = fleet.servers
    close_listener(server.listener)
    published.publish_port()
    for member in fleet.servers:
        member.start_daemon()
    published.start_container_daemon()
    fleet.wait_until_complete(published, peer)
    wait_until(lambda: server.get_directory()["is_complete"] and server.get_peer(peer)["is_accepting"])
    assert not server.get_peer(published)["is_accepting"]
    fleet.set_next_hops(server)
    sessions = fleet.open_sessions()
    assert [len(member.application.peers) for member in (published, peer)] == [0, len(sessions)]
    result = published.run_syntick("server", "--config", published.config_path,
                                   *(f"--public-address={service}" for service in SERVICES), expected_code=2)
    assert "--peer does not work with --public-address" in result.stderr


def test_a_published_session_is_claimed_if_a_later_segment_overtakes_its_ack(pair):
    for server in pair.servers:
        server.publish_port()
        server.start_daemon()
        server.start_container_daemon()
    pair.wait_until_complete()
    owner, forwarder = pair.servers
    # The periodic listing would claim the sessions of some rounds.
    for _ in range(5):
        pair.set_next_hops(owner)
        with drop_client_segments(pair, "tcp flags & syn == 0 meta length < 200"):
            sessions = [pair.connect(service) for service in SERVICES]
            for session in sessions:
                session.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                session.sendall(b"a")
                session.sendall(b"b" * 300)
            time.sleep(0.15)  # until the feeds show that no peer has the session
            for session in sessions:
                session.sendall(b"c" * 300)
        for session in sessions:
            assert receive_exactly(session, 601) == b"a" + b"b" * 300 + b"c" * 300
        time.sleep(0.3)
        pair.set_next_hops(forwarder)
        check_sessions(sessions)


def test_a_container_keeps_no_half_open_socket_of_a_handshake_that_a_peer_has_opened(pair):
    """Its answer to the port's next SYN would miss the host's NAT, and keep that client out."""
    def list_sockets(server):
        return server.container.run_command("ss", "-Htn", "state", "connected", "dport < :20002")

    for server in pair.servers:
        server.publish_port()
        server.start_daemon()
        server.start_container_daemon()
    pair.wait_until_complete()
    owner, forwarder = pair.servers
    for _ in range(3):
        sessions = [pair.connect(service, 20_000 + index) for index, service in enumerate(SERVICES)]
        check_sessions(sessions)
        assert list_sockets(forwarder) == ""
        for session in sessions:
            abort_session(session)
        pair.wait_for_entries(forwarder, owner, 2)
        wait_until(lambda: list_sockets(owner) == "", "the aborts")
        pair.set_next_hops(forwarder)
    assert [len(server.application.peers) for server in pair.servers] == [6, 0]


@pytest.mark.parametrize("translation", [PeerServer.publish_port, PeerServer.redirect_port])
def test_translated_sessions_move(pair, translation):
    for server in pair.servers:
        translation(server)
        server.start_daemon()
        if server.container:
            server.start_container_daemon()
    pair.wait_until_complete()
    owner, forwarder = pair.servers
    sessions = open_moved_sessions(pair)
    with drop_client_segments(pair, ONLY_ACKS):
        new_sessions = [pair.connect(service) for service in SERVICES * 2]
        pair.set_next_hops(owner)
    for server in (owner, forwarder):
        pair.set_next_hops(server)
        check_sessions(sessions + new_sessions, 3000)
    # A restarted process finds them without their completions.
    owner.kill_daemon()
    owner.start_daemon()
    pair.wait_until_complete()
    time.sleep(1)
    assert f"{len(sessions + new_sessions)} moved sessions" in forwarder.reload_options(peer=[])
    check_sessions(sessions)
    assert pair.count_connections() == len(sessions + new_sessions)


def test_sessions_move_between_servers_with_two_interfaces(pair):
    owner, forwarder = pair.servers
    for index, server in enumerate(pair.servers):
        server.namespace.set_sysctl("net.ipv4.conf.all.rp_filter", 2)
        add_veth(pair.router, f"second{index}", server.namespace, "eth1")
        configure_subnet(50 + index, server.namespace, "eth1", pair.router, f"second{index}", False)
    pair.start_daemons(interface=[INTERFACE, "eth1"])
    sessions = open_moved_sessions(pair)
    pair.router.run_ip(*(f"route replace {service} via {address}"
                         for service, address in zip(SERVICE_ADDRESSES, get_subnet_addresses(51))))
    check_sessions(sessions, 3000)
    new_sessions = pair.open_sessions()
    pair.set_next_hops(owner)
    check_sessions(sessions + new_sessions)


@pytest.mark.parametrize("is_forwarder_running", [True, False])
def test_forwarding_survives_rotations(pair, tmp_path, is_forwarder_running):
    pair.start_daemons()
    owner, forwarder = pair.servers
    sessions = open_moved_sessions(pair)
    if not is_forwarder_running:
        forwarder.kill_daemon()
    inventory_path = tmp_path / "inventory.toml"
    write_inventory(inventory_path, [{"name": "owner", "role": "server", "admin": owner.node.admin}])
    for _ in range(2):
        owner.run_syntick("keys", "rotate", "--emergency", "--keyring", pair.keyring_path,
                          "--inventory", inventory_path)
        check_sessions(sessions)
    if not is_forwarder_running:
        forwarder.start_daemon()
    generation = owner.get_status()["keyring"]["generation"]
    wait_until(lambda: forwarder.get_status()["keyring"]["generation"] == generation)
    open_moved_sessions(pair)
    check_sessions(sessions)
    assert owner.count_packets("bad_tag") == 0


def test_check_and_status_name_a_missing_peer_a_small_mtu_and_a_stale_feed(create_fleet, tmp_path):
    fleet = create_fleet()
    server, peer, missing = fleet.servers
    fleet.router.run_ip(*(f"route add {address} dev {member.router_interface} mtu lock 1400"
                          for member in (server, peer) for address in member.addresses))
    for member in (server, peer):
        member.start_daemon()
    wait_until(lambda: server.get_peer(peer).get("path_mtu") == 1400, "the path's MTU")
    wait_until(lambda: len(server.get_directory()["problems"]) == 1, "a current feed")
    with server.namespace.enter():
        assert "\nsyntick_directory_problems 1\n" in server.node.request_path("/metrics").body
    inventory_path = tmp_path / "inventory.toml"
    write_inventory(inventory_path, [{"name": "server", "role": "server", "admin": server.node.admin}])
    commands = (["check", "--host", server.config_path],
                ["status", "--keyring", fleet.keyring_path, "--inventory", inventory_path])
    for arguments in commands:
        output = server.run_syntick(*arguments, expected_code=None).stdout
        assert f"peer {missing.addresses[0]}:{PEER_PORT} is missing" in output
        assert f"the path MTU to peer {peer.addresses[0]}:{PEER_PORT} is 1400" in output
    check_sessions(open_moved_sessions(fleet), 20_000)
    peer.node.process.send_signal(signal.SIGSTOP)
    try:
        wait_until(lambda: server.get_peer(peer)["state"] == "stale", "a stale feed")
        for arguments in commands:
            output = server.run_syntick(*arguments, expected_code=None).stdout
            assert f"the feed of peer {peer.addresses[0]}:{PEER_PORT} is stale" in output
    finally:
        peer.node.process.send_signal(signal.SIGCONT)


def test_sessions_survive_a_filter_behind_a_hash_of_the_ingress_port(pair):
    """Whatever comes back from the filter goes to the second server."""
    pair.start_daemons()
    sessions = pair.open_sessions()
    filter_host = pair.create_routed_namespace(pair.router, "filters", INTERFACE, 60)
    prepare_filter_link(pair.router, "filters", filter_host, INTERFACE)
    attach_xdp_program(pair.router, "filters")
    with filter_host.enter():
        command = make_daemon_command(SYNTICK, "filter", INTERFACE, pair.keyring_path, SERVICES)
        pair.nodes.start_command(*command)
    for table, next_hops in ((1, get_subnet_addresses(60)), (2, pair.servers[1].addresses)):
        pair.router.run_ip(*(f"route add {address} via {next_hop} table {table}"
                             for address, next_hop in zip(SERVICE_ADDRESSES, next_hops)))
    for action in ("add", "delete"):
        for family in ("-4", "-6"):
            for interface, table in (("filters", 2), ("clients", 1))[::1 if action == "add" else -1]:
                pair.router.run_command("ip", family, "rule", action, "iif", interface, "table", table)
        check_sessions(sessions, 3000)
        sessions += pair.open_sessions()
    assert [len(server.application.peers) for server in pair.servers] == [40, 20]
