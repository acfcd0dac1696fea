"""With `peer`, a filter drops forged ACKs and RSTs, and no segment of a session (docs/screening.md)."""

import contextlib
import select
import signal
import socket

import pytest
from scapy.layers.inet import TCP

from harness.inventory import write_inventory
from support.daemons import Daemon
from support.kernel_host import (GREETING, SERVICE_PORT, SERVICES, Application, close_listener, open_listener,
                                 receive_exactly)
from support.known_issues import BrokenPromiseError, check_promise, parametrize_trigger
from support.peer_fleet import CLIENT_ADDRESSES, KEEPALIVES, check_sessions
from support.routed_host import load_ruleset
from support.screened_fleet import FILTER_ADDRESSES, FORGED_COUNT, ScreenedFleet
from support.tunnel import TunnelClient, make_ip_header
from support.waiting import TIMEOUT_S, wait_until

pytestmark = [pytest.mark.root, pytest.mark.slow, pytest.mark.dpdk]

TCP_REPAIR, TCP_SAVE_SYN, TCP_FASTOPEN_CONNECT = 19, 27, 30
CLIENT_ACKS = [f"{family} saddr {address} tcp flags == ack"
               for family, address in zip(("ip", "ip6"), CLIENT_ADDRESSES)]
SMALL_MSS = [(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 400)]


@pytest.fixture
def create_fleet(nodes, keyring_path):
    with contextlib.ExitStack() as stack:
        yield lambda count=2: stack.enter_context(ScreenedFleet(nodes, keyring_path, server_count=count))
        nodes.stop_nodes()


@pytest.fixture
def fleet(create_fleet):
    return create_fleet()


def start_screening_fleet(fleet, **filter_options):
    fleet.start_daemons()
    fleet.start_filter(**filter_options)
    fleet.insert_filter()
    fleet.start_screening()


@contextlib.contextmanager
def expect_no_unknown_segment(fleet):
    """Stricter than intact sessions, which retransmissions and the budget could also explain."""
    count = fleet.count_unknown_segments()
    yield
    assert fleet.count_unknown_segments() == count


@contextlib.contextmanager
def drop_packets(fleet, *matches):
    load_ruleset(fleet.router, f"""table inet loss {{ chain loss {{
        type filter hook prerouting priority 0; {"".join(f"{match} drop; " for match in matches)} }}; }}""")
    yield
    fleet.router.run_command("nft", "delete", "table", "inet", "loss")


def replace_application(fleet, kind, backlog=1024, options=()):
    """Without a kind, nothing accepts."""
    for server in fleet.servers:
        close_listener(server.listener)
        server.listener = open_listener(fleet, server.namespace, SERVICE_PORT, backlog, options=options)
        if kind:
            server.application = Application(server.listener, kind)


def check_greetings(sessions):
    for session in sessions:
        session.settimeout(63)  # for which Linux repeats a SYN-ACK
        assert receive_exactly(session, len(GREETING)) == GREETING


def wait_for_entries(fleet, count):
    wait_until(lambda: fleet.get_screening()["entries"] >= count, f"{count} entries in the filter")


def wait_for_problem(fleet, server):
    wait_until(lambda: server.addresses[0] in "".join(fleet.get_screening()["problems"]), "a stale feed")


def test_old_new_moved_and_closing_sessions_pass_also_after_a_restart(fleet):
    sessions = fleet.open_sessions()  # older than every daemon
    start_screening_fleet(fleet)
    for _ in range(2):
        with expect_no_unknown_segment(fleet):
            sessions += fleet.open_sessions()
            check_sessions(sessions, 20_000)
            for session in sessions[:4]:
                session.shutdown(socket.SHUT_WR)
                assert session.recv(1) == b""
            del sessions[:4]
        fleet.kill_filter()
        fleet.set_next_hops(*fleet.servers[::-1])
        fleet.start_filter()
        fleet.start_screening()
    with expect_no_unknown_segment(fleet):
        check_sessions(sessions)
    status = fleet.get_filter_status()
    assert status["counters"]["screening"]["session"] >= len(sessions)
    assert (status["screening"]["server_count"], status["screening"]["unlisted_servers"]) == (2, [])
    assert all(len(server.get_directory()["peers"]) == 1 for server in fleet.servers)


def test_a_filter_on_standby_answers_while_it_screens_and_passes_earlier_handshakes(fleet):
    replace_application(fleet, "greeting", options=[(socket.IPPROTO_TCP, TCP_SAVE_SYN, 1)])
    fleet.start_daemons()
    fleet.start_filter(standby_rate=1000)
    fleet.insert_filter()
    with drop_packets(fleet, *CLIENT_ACKS):
        sessions = [fleet.connect(service) for service in SERVICES * 2]
        assert fleet.get_filter_status()["counters"]["packets"]["syn_answered"] == 0
        fleet.start_screening()
    with expect_no_unknown_segment(fleet):
        sessions += [fleet.connect(service) for service in SERVICES]
        check_greetings(sessions)
        check_sessions(sessions)
    status = fleet.get_filter_status()
    assert status["counters"]["packets"]["syn_answered"] >= 2 and not status["on_standby"]


@pytest.mark.parametrize("cause", ["saved_syn", "deferred_accept", "fast_open"])
def test_handshakes_with_linuxs_number_that_bypassed_the_filter_complete(create_fleet, cause):
    fleet = create_fleet(1)
    option = {"saved_syn": (TCP_SAVE_SYN, 1), "deferred_accept": (socket.TCP_DEFER_ACCEPT, 100),
              "fast_open": (socket.TCP_FASTOPEN, 16)}[cause]
    fleet.servers[0].namespace.set_sysctl("net.ipv4.tcp_fastopen", 0x203)  # no cookie is required
    fleet.clients.set_sysctl("net.ipv4.tcp_fastopen", 0x5)
    replace_application(fleet, "echo", options=[(socket.IPPROTO_TCP, *option)])
    fleet.start_daemons()
    fleet.start_filter()
    fleet.wait_for_state("ready")
    options = [(socket.IPPROTO_TCP, TCP_FASTOPEN_CONNECT, 1)] if cause == "fast_open" else []
    later_segments = [match.replace("flags == ack", "flags & syn == 0") for match in CLIENT_ACKS]
    with drop_packets(fleet, *later_segments):
        sessions = [fleet.connect(service, options=options) for service in SERVICES * 2]
        for session in sessions:
            session.sendall(b"a")
        wait_until(lambda: fleet.servers[0].namespace.run_command("ss", "-Htn", "state", "syn-recv").count(
            f":{SERVICE_PORT} ") == len(sessions), "the half-open sockets")
        fleet.insert_filter()
        fleet.start_screening()
    for session in sessions:
        session.settimeout(63)
        assert session.recv(1) == b"a"
    check_sessions(sessions)
    assert fleet.get_filter_status()["counters"]["completions"]["valid"] == 0


def test_small_segments_lost_acks_and_reused_tuples_get_in(fleet):
    targets = list(zip(SERVICES, [30_000, 30_001]))
    start_screening_fleet(fleet)
    with expect_no_unknown_segment(fleet):
        check_sessions([fleet.connect(service, options=SMALL_MSS) for service in SERVICES])
        with drop_packets(fleet, *CLIENT_ACKS):
            sessions = [fleet.connect(*target) for target in targets]
        check_sessions(sessions)
        for session in sessions:
            session.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)  # it closes without a segment
            session.close()
        check_sessions([fleet.connect(*target) for target in targets])
    assert sum(server.count_decisions("replaced_abandoned") for server in fleet.servers) >= 2


def test_keepalives_replace_a_lost_completion(fleet):
    replace_application(fleet, "greeting")
    start_screening_fleet(fleet)
    with drop_packets(fleet, *CLIENT_ACKS):
        sessions = [fleet.connect(service) for service in SERVICES * 2]
    with expect_no_unknown_segment(fleet):
        for session in sessions:
            for option in KEEPALIVES:
                session.setsockopt(*option)
        check_greetings(sessions)
        check_sessions(sessions)


@parametrize_trigger("is_bypassed", BrokenPromiseError, "F18: no feed announces the handshake")
@pytest.mark.parametrize("cause", ["linux_cookie", "published_port"])
def test_unannounced_handshakes_complete(create_fleet, cause, is_bypassed):
    fleet = create_fleet(1)
    server = fleet.servers[0]
    if cause == "linux_cookie":
        server.namespace.set_sysctl("net.ipv4.tcp_syncookies", 2)
        replace_application(fleet, "echo", options=[(socket.IPPROTO_TCP, TCP_SAVE_SYN, 1)])
    else:
        server.publish_port()
    fleet.start_daemons()
    fleet.start_filter(standby_rate=1000)
    fleet.wait_for_state("ready")
    if not is_bypassed:
        fleet.insert_filter()
    with drop_packets(fleet, *CLIENT_ACKS):
        sessions = [fleet.connect(service) for service in SERVICES]
        if is_bypassed:
            fleet.insert_filter()
        fleet.start_screening()
    count = fleet.count_unknown_segments()
    for session in sessions:
        session.sendall(b"a")
    # An announcement may arrive after a first drop.
    wait_until(lambda: len(select.select(sessions, [], [], 0)[0]) == len(sessions)
               or fleet.count_unknown_segments() >= count + 2 * len(sessions), "replies or drops",
               timeout_s=120)
    check_promise(len(select.select(sessions, [], [], 0)[0]) == len(sessions), "a completion was screened")
    assert [session.recv(1) for session in sessions] == [b"a"] * len(sessions)


def test_data_that_overtakes_its_completion_is_served(fleet):
    def count_early_segments():
        passed_count = fleet.get_filter_status()["counters"]["screening"]["incomplete"]
        return passed_count + fleet.count_unknown_segments()

    start_screening_fleet(fleet)
    # The ACK and the first data, which alone have the cookie.
    with drop_packets(fleet, f"iif clients tcp dport {SERVICE_PORT} tcp flags & syn == 0 meta length < 200"):
        count = count_early_segments()
        sessions = [fleet.connect(service, options=[(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)])
                    for service in SERVICES]
        for session in sessions:
            session.sendall(b"a")
            session.sendall(b"b" * 300)
        wait_until(lambda: count_early_segments() >= count + 2, "the later data at the filter")
    for session in sessions:
        assert receive_exactly(session, 301) == b"a" + b"b" * 300


def test_completions_that_a_full_server_holds_outlast_the_filter(create_fleet):
    fleet = create_fleet(1)
    server = fleet.servers[0]
    replace_application(fleet, None, backlog=1)
    start_screening_fleet(fleet)
    sessions = [fleet.connect(SERVICES[index % 2]) for index in range(8)]
    wait_until(lambda: server.count_decisions("server_full") >= 4, "held completions")
    fleet.kill_filter()
    fleet.start_filter()
    fleet.start_screening()
    with expect_no_unknown_segment(fleet):
        Application(server.listener, "greeting")
        check_greetings(sessions)
        check_sessions(sessions)


def test_sessions_behind_a_published_port_pass(create_fleet):
    fleet = create_fleet(1)
    fleet.servers[0].publish_port()
    sessions = fleet.open_sessions(4)
    start_screening_fleet(fleet)
    fleet.servers[0].start_container_daemon()
    with expect_no_unknown_segment(fleet):
        check_sessions(sessions + fleet.open_sessions(4))


def test_a_lost_session_gets_its_reset(fleet):
    start_screening_fleet(fleet)
    sessions = fleet.open_sessions(4)
    wait_for_entries(fleet, 4)
    fleet.kill_filter()  # it forgets their completions
    fleet.start_filter()
    fleet.start_screening()
    with drop_packets(fleet, f"tcp sport {SERVICE_PORT}"):
        for server in fleet.servers:
            server.kill_daemon()
            server.destroy_connections()
    fleet.start_daemons()
    fleet.start_screening()
    with expect_no_unknown_segment(fleet):
        for session in sessions:
            session.sendall(b"x")
        for session in sessions:
            assert select.select([session], [], [], TIMEOUT_S)[0]
            with pytest.raises(ConnectionResetError):
                session.recv(1)


@pytest.mark.parametrize("fault", ["paused", "killed", "cut_off"])
def test_everything_passes_after_a_grace_period_without_a_servers_feed(fleet, fault):
    start_screening_fleet(fleet)
    server = fleet.servers[1]
    sessions = fleet.open_sessions()
    with contextlib.ExitStack() as repairs:
        if fault == "paused":
            server.node.process.send_signal(signal.SIGSTOP)
            repairs.callback(server.node.process.send_signal, signal.SIGCONT)
        elif fault == "killed":
            server.kill_daemon()
            repairs.callback(server.start_daemon)
        else:
            repairs.enter_context(
                drop_packets(fleet, f"ip saddr {server.addresses[0]} ip daddr {FILTER_ADDRESSES[0]}"))
        wait_for_problem(fleet, server)
        with expect_no_unknown_segment(fleet):
            sessions += fleet.open_sessions()
            check_sessions(sessions)
        assert fleet.send_forged_segments() <= 1  # which starts the grace period
        fleet.wait_for_state("incomplete")
        assert fleet.send_forged_segments() == FORGED_COUNT
    fleet.start_screening()
    with expect_no_unknown_segment(fleet):
        check_sessions(sessions)


def test_a_paused_filter_screens_again_with_the_sessions_that_bypassed_it(fleet):
    fleet.start_daemons()
    fleet.start_filter()
    fleet.wait_for_state("ready")
    fleet.filter.process.send_signal(signal.SIGSTOP)
    sessions = fleet.open_sessions()
    fleet.insert_filter()
    fleet.filter.process.send_signal(signal.SIGCONT)
    wait_for_entries(fleet, len(sessions))
    fleet.start_screening()
    with expect_no_unknown_segment(fleet):
        check_sessions(sessions)


def test_an_expired_server_keeps_its_sessions_and_is_needed_until_no_list_has_it(create_fleet):
    """It has lost only its link to the other nodes, so the router still sends it its clients."""
    fleet = create_fleet(3)
    *others, server = fleet.servers
    fleet.options["owner_timeout_s"] = 1
    fleet.set_next_hops(server)
    fleet.start_daemons()
    sessions = fleet.open_sessions(4)
    with drop_packets(fleet, f"ip saddr {server.addresses[0]}", f"ip daddr {server.addresses[0]}"):
        wait_until(lambda: all(peer.get_peer(server)["state"] == "expired" for peer in others), "an expiry",
                   timeout_s=60)
        fleet.start_filter()
        fleet.insert_filter()
        wait_until(lambda: fleet.get_screening()["server_count"] == 3
                   and len(fleet.get_screening()["problems"]) <= 1, "the other feeds")
        assert fleet.send_forged_segments() == FORGED_COUNT
        with expect_no_unknown_segment(fleet):
            check_sessions(sessions)
        screening = fleet.get_screening()
        assert screening["state"] == "incomplete"
        assert server.addresses[0] in screening["problems"][0]
        assert "remove it from `peer`" in screening["problems"][0]
        remaining_peers = [peer.addresses[0] for peer in others]
        for peer in others:
            assert peer.reload_options(peer=remaining_peers) == ""
        fleet.reload_filter(peer=remaining_peers)
        fleet.start_screening()


def test_a_server_that_the_filters_list_lacks_keeps_its_sessions_through_reloads(fleet):
    fleet.start_daemons()
    sessions = fleet.open_sessions(40)
    assert all(server.application.peers for server in fleet.servers)
    fleet.start_filter(peer=[])
    fleet.insert_filter()
    for listed, unlisted in (fleet.servers, fleet.servers[::-1]):
        assert fleet.get_screening() is None
        wait_until(lambda: fleet.send_forged_segments() == FORGED_COUNT, "the end of screening")
        fleet.reload_filter(peer=[listed.addresses[0]])
        fleet.start_screening()
        wait_until(lambda: fleet.get_screening()["unlisted_servers"] == [f"{unlisted.addresses[0]}:9768"])
        with expect_no_unknown_segment(fleet):
            check_sessions(sessions)
        fleet.reload_filter(peer=[])


def test_screening_survives_rotations(fleet, tmp_path):
    start_screening_fleet(fleet)
    sessions = fleet.open_sessions()
    server = fleet.servers[0]
    inventory_path = tmp_path / "inventory.toml"
    write_inventory(inventory_path, [{"name": "server", "role": "server", "admin": server.node.admin}])
    for _ in range(2):
        server.run_syntick("keys", "rotate", "--emergency", "--keyring", fleet.keyring_path,
                           "--inventory", inventory_path)
        generation = server.get_status()["keyring"]["generation"]
        for get_status in (fleet.get_filter_status, fleet.servers[1].get_status):
            wait_until(lambda: get_status()["keyring"]["generation"] == generation, "the new keyring")
        fleet.start_screening()
        with expect_no_unknown_segment(fleet):
            sessions += fleet.open_sessions()
            check_sessions(sessions)


def test_a_tunnel_filter_screens_by_the_same_feeds(fleet):
    fleet.start_daemons()
    sessions = fleet.open_sessions(4)
    known_segments = [make_ip_header(session.getsockname()[0], session.getpeername()[0])
                      / TCP(sport=session.getsockname()[1], dport=SERVICE_PORT, flags="A")
                      for session in sessions]
    forged_segments = [segment.copy() for segment in known_segments * 25]
    for segment in forged_segments:
        segment.sport = 1
    with fleet.router.enter():
        node = fleet.nodes.start_filter("--peer", fleet.options["peer"][0], "--screening-rate=1",
                                        "--directory-size-mib=2", services=SERVICES)
        client = TunnelClient(node.tunnel)
        fleet.enter_context(client.socket)

        def passes_only_known_segments():
            client.send_packets(*forged_segments, *known_segments)
            ports = []
            while len(ports) - ports.count(1) < len(known_segments):
                ports.append(client.receive_packet().sport)
            return ports.count(1) <= 1

        wait_until(lambda: node.get_status()["screening"]["state"] == "ready", "the feeds")
        wait_until(passes_only_known_segments, "a screened datagram")


def test_an_xdp_filter_accepts_peers_and_says_that_it_does_not_screen(nodes, keyring_path):
    with Daemon("xdp_filter", nodes, keyring_path, []) as daemon:
        status = daemon.start_node(service=nodes.SERVICES, peer=["198.18.1.1"]).get_status()
        assert (status["peer"], status["screening"]["state"]) == (["198.18.1.1:9768"], "unsupported")
        nodes.stop_nodes()
