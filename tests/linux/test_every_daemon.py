"""What every daemon does on every transport: it names floods, reloads its options and drops capabilities."""

import concurrent.futures
import json
import pathlib
import re
import threading
import time

import pytest
from scapy.layers.inet import TCP

from support.daemons import FILTERS, SERVERS, Daemon, reload_node, select_daemons
from support.tunnel import make_reply, make_syn
from support.waiting import TIMEOUT_S, wait_until

SERVICE, RANGE_SERVICE, ADDED_SERVICE = "[2001:db8::1]:443", "192.0.2.1:7000-7002", "192.0.2.1:8000"
RANGE_ENDPOINT = "192.0.2.1:7001"
SERVICES = [SERVICE, RANGE_SERVICE]
LISTENING_PORTS = (443, 7000, 7001, 7002, 8000)
FLOOD_RATE = 20_000
CAP_NET_ADMIN, CAP_NET_RAW, CAP_IPC_LOCK, CAP_DAC_READ_SEARCH = 12, 13, 14, 2


@pytest.fixture
def daemon(request, nodes, keyring_path):
    with Daemon(request.param, nodes, keyring_path, LISTENING_PORTS) as started:
        yield started


def get_traffic_count(node, kind, service):
    series = re.escape(f'syntick_traffic_total{{kind="{kind}",service="{service}"}}')
    match = re.search(rf"^{series} (\d+)$", node.request_path("/metrics").body, re.MULTILINE)
    return match and int(match[1])


def exchange_syn(daemon, endpoint, source_port):
    """Return the SYN-ACK, or the SYN itself if a filter passed it."""
    daemon.link.send_packets(make_syn(endpoint, source_port=source_port))
    while reply := daemon.link.receive_packet():
        if source_port in (reply[TCP].sport, reply[TCP].dport):
            return reply
    pytest.fail(f"no reply to the SYN from port {source_port} to {endpoint}")


def send_flood(daemon, endpoint, flags, is_done):
    """Send until `is_done`, at FLOOD_RATE at most."""
    packets = []
    for index in range(FLOOD_RATE // 100):
        packet = make_syn(endpoint, source_port=2000 + index, sequence=index << 20)
        packet[TCP].flags, packet[TCP].ack = flags, index * 7919
        packets.append(bytes(packet))
    deadline = time.monotonic() + TIMEOUT_S
    while not is_done():
        assert time.monotonic() < deadline, f"no flood of {flags} packets for {endpoint} was named"
        for packet in packets:
            daemon.link.send_packets(packet)
        time.sleep(0.01)


@pytest.mark.slow
@pytest.mark.sanitized
@select_daemons(FILTERS + SERVERS)
def test_each_flood_is_named_at_its_start_and_end(daemon):
    node = daemon.start_node(service=SERVICES)
    floods = [("syn", "SYN", "S", RANGE_ENDPOINT, RANGE_SERVICE),
              # A filter cannot tell an ACK from a session's; it knows only that a segment needs a flag.
              ("ack", "ACK", "A" if daemon.name in SERVERS else "P", SERVICE, SERVICE),
              ("rst", "RST", "R", RANGE_ENDPOINT, RANGE_SERVICE),
              ("syn_ack", "SYN-ACK", "SA", SERVICE, SERVICE),
              ("other_port", "other-port", "S", "192.0.2.1:9", "192.0.2.1")]
    for kind, _, flags, endpoint, service in floods:
        send_flood(daemon, endpoint, flags, lambda: (kind, service) in [
            (flood["kind"], flood["service"]) for flood in node.get_status()["floods"]])
    wait_until(lambda: not node.get_status()["floods"], "the end of every flood")

    events = [json.loads(node.process.stdout.readline()) for _ in range(node.read_log().count(" flood on "))]
    assert {(event["event"], event["kind"], event["service"]) for event in events} == {
        (name, kind, service) for kind, *_, service in floods for name in ("flood_started", "flood_ended")}
    for kind, title, _, _, service in floods:
        peak_rate = [event["peak_rate"] for event in events if event["kind"] == kind][-1]
        assert 2000 <= peak_rate <= min(2 * FLOOD_RATE, 1.01 * get_traffic_count(node, kind, service))
        assert f" {title} flood on {service} started" in node.read_log()
        assert re.search(rf" {title} flood on {re.escape(service)} ended .* {peak_rate} p", node.read_log())
        assert f'flood_peak_rate{{kind="{kind}",service="{service}"}} {peak_rate}\n' in node.request_path(
            "/metrics").body


@select_daemons(FILTERS + SERVERS)
def test_a_real_connection_counts_as_one_handshake_and_no_stray_segment(daemon):
    node = daemon.start_node(service=SERVICES)
    syn_ack = exchange_syn(daemon, RANGE_ENDPOINT, 3000)
    for packet in (make_reply(syn_ack), make_reply(syn_ack, b"hello", "PA")):
        daemon.link.send_packets(packet)
    assert daemon.link.receive_packet()
    wait_until(lambda: get_traffic_count(node, "handshake", RANGE_SERVICE), "the handshake's count")
    counts = [get_traffic_count(node, kind, RANGE_SERVICE) for kind in ("syn", "handshake", "ack", "rst")]
    assert counts == [1, 1, 0, 0]
    assert get_traffic_count(node, "syn", SERVICE) == 0


@select_daemons(FILTERS + SERVERS)
def test_reload_changes_the_services_or_nothing(daemon):
    node = daemon.start_node(service=SERVICES)
    assert exchange_syn(daemon, RANGE_ENDPOINT, 3000)[TCP].flags == "SA"

    def check_services(source_port):
        assert sorted(node.get_status()["services"]) == [RANGE_SERVICE, ADDED_SERVICE]
        count = get_traffic_count(node, "syn", ADDED_SERVICE)
        assert exchange_syn(daemon, ADDED_SERVICE, source_port)[TCP].flags == "SA"
        wait_until(lambda: get_traffic_count(node, "syn", ADDED_SERVICE) == count + 1, "the SYN's count")
        assert get_traffic_count(node, "syn", RANGE_SERVICE) == 1
        assert get_traffic_count(node, "syn", SERVICE) is None
        if daemon.name in FILTERS:
            assert exchange_syn(daemon, SERVICE, source_port)[TCP].flags == "S"

    services = [RANGE_SERVICE, ADDED_SERVICE]
    assert daemon.reload_options(service=[*SERVICES, ADDED_SERVICE]) == ""
    assert daemon.reload_options(service=services) == ""
    check_services(3001)
    assert "node.toml:" in daemon.reload_options(service=[SERVICE, RANGE_SERVICE, RANGE_ENDPOINT])
    assert "keyring_ca cannot be reloaded" in daemon.reload_options(service=SERVICES, keyring_ca="a")
    daemon.config_path.unlink()
    assert "node.toml" in reload_node(node)
    assert node.read_log().count("reload refused") == 3 and node.get_counters()["reload_failed"] == 1
    check_services(3002)
    assert daemon.reload_options(service=services) == "" and node.is_ready()


@select_daemons(FILTERS + SERVERS)
@pytest.mark.sampled
def test_reloads_lose_no_packet(daemon):
    daemon.start_node(service=SERVICES)
    is_done = threading.Event()

    def exchange_syns():
        """Keeps 20 SYNs in flight."""
        syn_count = 0
        while not is_done.is_set() or syn_count == 0:
            ports = [2000 + (syn_count + offset) % 60_000 for offset in range(20)]
            for port in ports:
                daemon.link.send_packets(make_syn(RANGE_ENDPOINT, source_port=port))
            replies = [daemon.link.receive_packet() for _ in ports]
            assert None not in replies
            # A filter whose thread is descheduled passes the SYN.
            assert sorted(reply[TCP].dport if reply[TCP].flags == "SA" else reply[TCP].sport
                          for reply in replies) == sorted(ports)
            syn_count += len(ports)

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        client = executor.submit(exchange_syns)
        try:
            for count in range(0, 250, 10):
                others = [f"192.0.2.1:{100 + count + index}" for index in range(count)]
                assert daemon.reload_options(service=[*others, *SERVICES]) == ""
        finally:
            is_done.set()
        client.result()


@select_daemons(FILTERS)
def test_reload_changes_the_standby_rate_and_the_reply_cap(daemon):
    node = daemon.start_node(service=SERVICES)
    assert daemon.reload_options(service=SERVICES, standby_rate=100_000) == ""
    wait_until(lambda: exchange_syn(daemon, SERVICE, 3000)[TCP].flags == "S", "a SYN to pass")
    assert daemon.reload_options(service=SERVICES, max_reply_rate=100) == ""
    assert exchange_syn(daemon, SERVICE, 3001)[TCP].flags == "SA"
    send_flood(daemon, SERVICE, "S", lambda: node.get_counters()["packets"]["shed"] > 0)

    assert daemon.reload_options(service=SERVICES) == ""
    while daemon.link.receive_packet(0.2):
        pass
    for source_port in range(4000, 4200):
        assert exchange_syn(daemon, SERVICE, source_port)


@pytest.mark.root
@select_daemons(FILTERS + ("server",))
def test_no_thread_keeps_a_capability_that_only_the_start_needs(daemon):
    node = daemon.start_node(service=SERVICES)
    allowed = sum(1 << number for number in (CAP_NET_ADMIN, CAP_NET_RAW, CAP_IPC_LOCK, CAP_DAC_READ_SEARCH))
    threads = list(pathlib.Path(f"/proc/{node.process.pid}/task").iterdir())
    assert len(threads) >= 4
    for thread in threads:
        status = (thread / "status").read_text()
        assert int(re.search(r"CapPrm:\t(\w+)", status)[1], 16) & ~allowed == 0
