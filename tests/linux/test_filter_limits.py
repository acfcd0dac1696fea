"""The limits on sources and on other ports, through each filter's configuration file and transport."""

import concurrent.futures

import pytest
from scapy.layers.inet import TCP

from support.daemons import Daemon, reload_node, select_daemons
from support.processes import run_syntick
from support.tunnel import make_reply, make_syn

SERVICE = "192.0.2.1:443"
BOT, PLAYER = "198.18.7.1", "198.18.8.1"
BURST_SIZE = 8
MARKER_PORT = 999
with_limits = select_daemons(["tunnel_filter", "dpdk_filter"])


@pytest.fixture
def daemon(request, nodes, keyring_path):
    with Daemon(request.param, nodes, keyring_path, ports=()) as started:
        yield started


def exchange_packets(daemon, packets):
    """Return what the filter sends for `packets`. Segments mark the end, since none is ever shed."""
    marker = make_syn(SERVICE, source="198.18.9.9", source_port=MARKER_PORT)
    marker[TCP].flags = "A"
    replies = []
    # A reply may follow the first marker, but not one of a later batch.
    for round_packets in (packets, []):
        for packet in [*round_packets, marker]:
            daemon.link.send_packets(packet)
        while (reply := daemon.link.receive_packet())[TCP].sport != MARKER_PORT:
            replies.append(reply)
    return replies


def is_answered(daemon, source):
    return bool(exchange_packets(daemon, [make_syn(SERVICE, source=source, source_port=2000)]))


@with_limits
def test_source_is_refused_after_its_burst_until_the_rate_changes(daemon):
    node = daemon.start_node(service=SERVICE, max_source_connection_rate=0.001)
    for port in range(3000, 3000 + BURST_SIZE):
        [syn_ack] = exchange_packets(daemon, [make_syn(SERVICE, source=BOT, source_port=port)])
        segments = [make_reply(syn_ack), make_reply(syn_ack), make_reply(syn_ack, b"request")]
        assert len(exchange_packets(daemon, segments)) == len(segments)
    assert not is_answered(daemon, BOT)
    assert is_answered(daemon, PLAYER)
    assert len(exchange_packets(daemon, segments)) == len(segments)
    assert node.get_counters()["packets"]["source_limited"] == 1

    assert daemon.reload_options(service=SERVICE, max_source_connection_rate=0.001, standby_hold_s=20) == ""
    assert not is_answered(daemon, BOT)
    assert daemon.reload_options(service=SERVICE, max_source_connection_rate=5) == ""
    assert is_answered(daemon, BOT)


@with_limits
def test_blocked_sources_are_reread_and_survive_a_bad_file(daemon, tmp_path):
    (path := tmp_path / "blocked").write_text("198.18.7.0/24\n")
    options = {"service": SERVICE, "blocked_sources": str(path)}
    node = daemon.start_node(**options)
    assert (is_answered(daemon, BOT), is_answered(daemon, PLAYER)) == (False, True)
    [syn_ack] = exchange_packets(daemon, [make_syn(SERVICE, source=PLAYER)])

    path.write_text(f"{PLAYER}\n2001:db8:7::/48\n")
    assert reload_node(node) == ""
    assert (is_answered(daemon, BOT), is_answered(daemon, PLAYER)) == (True, False)
    assert exchange_packets(daemon, [make_reply(syn_ack, b"request")])[0][TCP].load == b"request"

    path.write_text(f"{BOT}\n198.18.7.256\n")
    assert f"{path}:2: " in daemon.reload_options(**options, standby_rate=1000)
    path.unlink()
    assert str(path) in daemon.reload_options(**options)
    assert (is_answered(daemon, BOT), is_answered(daemon, PLAYER)) == (True, False)
    assert not node.get_status()["on_standby"]
    counters = node.get_counters()
    assert (counters["blocked_prefixes"], counters["packets"]["blocked_source"]) == (2, 3)

    assert daemon.reload_options(service=SERVICE) == ""
    assert is_answered(daemon, PLAYER)


@with_limits
def test_flood_to_a_closed_port_is_limited_and_spares_another_port(daemon):
    node = daemon.start_node(service=SERVICE, max_other_port_rate=100, unlimited_ports=[25, "8000-8009"])
    flood = [bytes(make_syn("192.0.2.1:81", source=BOT, source_port=port)) for port in range(2000, 2100)]
    while node.get_counters()["packets"]["other_port_limited"] == 0:
        exchange_packets(daemon, flood)
    others = [make_syn(f"192.0.2.1:{port}", source=PLAYER) for port in [22] + [25, 8009] * 50]
    assert len(exchange_packets(daemon, others)) == len(others)


@pytest.mark.slow
def test_filter_serves_while_it_reads_the_largest_list_and_refuses_a_larger_one(nodes, tmp_path):
    (path := tmp_path / "blocked").write_text("")
    node = nodes.start_filter("--blocked-sources", path)
    path.write_text("".join(f"240.{index >> 15}.{index >> 7 & 255}.{2 * index & 255}\n"
                            for index in range(2_000_000)))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        reload = executor.submit(run_syntick, "reload", node.process.pid)
        while not reload.done():
            assert node.get_counters()["blocked_prefixes"] in (0, 2_000_000)
        reload.result()
    with path.open("a") as file:
        file.write("198.18.0.1\n" * 1000)
    result = run_syntick("reload", node.process.pid, expected_code=1)
    assert f"{path}:2000001: the file exceeds 2000000 prefixes" in result.stderr
    assert node.get_counters()["blocked_prefixes"] == 2_000_000


@pytest.mark.parametrize("line, expected_error", [
    *((f'interface = "eth0"\n{key} = {value}', f"an XDP filter does not support {key}") for key, value in [
        ("max_source_connection_rate", 5), ("blocked_sources", '"LIST"'), ("max_other_port_rate", 1000)]),
    ("max_source_connection_rate = -1", "expected 0 or a number from 0.001 to 100000"),
    ('max_source_connection_rate = "nan"', "expected 0 or a number"),
    ('max_source_connection_rate = "0,5"', "such as 0.5"),
    ("max_other_port_rate = 99", "must be 0 or at least 100"),
    ('unlimited_ports = ["30-20"]', "unlimited_ports"),
    ('blocked_sources = "MISSING"', "MISSING")])
def test_check_names_an_unusable_limit(tmp_path, keyring_path, line, expected_error):
    (list_path := tmp_path / "blocked").touch()
    line = line.replace("LIST", str(list_path))
    path = tmp_path / "filter.toml"
    path.write_text(f'service = "{SERVICE}"\nkeyring = "{keyring_path}"\n{line}\n')
    assert expected_error in run_syntick("check", path, expected_code=2).stderr
