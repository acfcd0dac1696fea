"""`syntick filter --interface` on a veth."""

import collections
import concurrent.futures
import contextlib
import errno
import itertools
import random
import signal
import socket
import threading
import time

import pytest
from scapy.layers.inet import ICMP, IP, TCP, UDP, fragment
from scapy.layers.inet6 import ICMPv6PacketTooBig, IPv6, IPv6ExtHdrDestOpt, PadN

from support.daemons import reload_node
from support.frames import FILTER_INTERFACE, ROUTER_INTERFACE, FilterLink, strip_padding
from support.processes import SYNTICK, NodeLauncher, run_command, run_syntick
from support.release import get_released_syntick
from support.syn_layouts import TAG_STACKS, count_packets, draw_syn, get_reference_replies, make_segment
from support.tunnel import CLIENT_IPV4, CLIENT_IPV6, make_reply, make_syn, parse_packet
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root

IPV4_SERVICE, IPV6_SERVICE = SERVICES = NodeLauncher.SERVICES
SETTLE_TIME_S = 0.2
SO_SNDBUFFORCE = 32


@pytest.fixture
def link(nodes, keyring_path):
    with FilterLink(nodes, keyring_path) as filter_link:
        yield filter_link


def request_cookie(link, syn):
    syn_ack = parse_packet(link.exchange_packet(syn))
    assert syn_ack[TCP].flags == "SA" and syn_ack[TCP].ack == syn[TCP].seq + 1
    return syn_ack


def test_output_equals_the_tunnel_filters_byte_for_byte(link, nodes, connect_tunnel):
    node = link.start_filter()
    reference = nodes.start_filter()
    client = connect_tunnel(reference)
    client.socket.settimeout(TIMEOUT_S)
    generator = random.Random(1)

    def compare_batch(packets, tag_stacks, paddings):
        """Return False if a slot boundary made the comparison meaningless."""
        counts_before, reference_counts_before = count_packets(node), count_packets(reference)
        replies = get_reference_replies(client, packets)
        expected_counts = count_packets(reference) - reference_counts_before
        del expected_counts["segment"]
        for packet, tags, padding in zip(packets, tag_stacks, paddings):
            link.send_frame(link.make_frame(packet, tags) + padding)
        wait_until(lambda: (count_packets(node) - counts_before).total() == len(packets), "every verdict")
        frames = [strip_padding(frame) for frame in iter(lambda: link.receive_frame(SETTLE_TIME_S), None)]
        counts = count_packets(node) - counts_before
        if replies != get_reference_replies(client, packets):
            return False
        assert counts == expected_counts
        assert sorted(frames) == sorted(link.make_frame(reply, tags, is_returned=True)
                                        for reply, tags in zip(replies, tag_stacks) if reply)
        return True

    for _ in range(10):
        batch = ([draw_syn(generator) for _ in range(200)], generator.choices(TAG_STACKS, k=200),
                 generator.choices([b"", b"", bytes(6), b"\x01\x03\x03\x07\xff\xff"], k=200))
        wait_until(lambda: compare_batch(*batch), "an undisturbed comparison")
    status = node.get_status()
    assert status["counters"]["packets"]["syn_answered"] > 1000
    answered_count = status["counters"]["packets"]["syn_answered"]
    assert status["counters"]["offloaded_syns"] == (answered_count if status["xdp"]["offload"] else 0)


def test_the_loaded_program_passes_its_unit_tests():
    run_command(SYNTICK.parents[1] / "tests" / "bin" / "xdp_program_test", timeout_s=300)


@pytest.mark.parametrize("service", SERVICES)
def test_a_reply_may_exceed_its_syn_at_any_frame_size(link, service):
    """A veth leaves no tailroom at some sizes."""
    link.start_filter()
    for tags in TAG_STACKS:
        for options in ((), [("WScale", 8), ("SAckOK", b"")], [("SAckOK", b""), ("Timestamp", (7, 0))]):
            syn = make_syn(service, options=options)
            reply = bytes(request_cookie(link, syn))

            def has_equal_reply():
                link.send_frame(link.make_frame(syn, tags))
                frame = strip_padding(link.receive_frame())
                return frame == link.make_frame(request_cookie(link, syn), tags, is_returned=True)

            # Over IPv4 such a SYN has an MSS of 536, so its options are declined.
            is_declined = service == SERVICES[0] and ("WScale", 8) in options
            assert len(reply) == len(syn) + (-4 if is_declined else 4)
            wait_until(has_equal_reply, "two replies in one slot")


@pytest.mark.parametrize("service", SERVICES)
def test_completions_are_counted_and_returned_unchanged(link, service):
    node = link.start_filter()
    for options in ([("MSS", 1460)], [("MSS", 1460), ("Timestamp", (7, 0))]):
        syn_ack = request_cookie(link, make_syn(service, sequence=len(options), options=options))
        genuine, forged = make_reply(syn_ack), make_reply(syn_ack)
        if len(options) == 1:
            forged[TCP].ack ^= 1
        else:
            forged[TCP].options[2] = ("Timestamp", (8, dict(syn_ack[TCP].options)["Timestamp"][0] ^ 1))
        for packet, result in ((forged, "invalid"), (genuine, "valid"), (genuine / b"request", "invalid")):
            before = collections.Counter(node.get_counters()["completions"])
            assert link.exchange_packet(packet) == bytes(packet)
            assert collections.Counter(node.get_counters()["completions"]) - before == {result: 1}


def test_other_traffic_for_a_service_address_is_returned_unchanged(link):
    link.start_filter()
    to_ipv4, to_ipv6 = IP(src=CLIENT_IPV4, dst="192.0.2.1"), IPv6(src=CLIENT_IPV6, dst="2001:db8::1")
    packets = [make_segment(IPV4_SERVICE, payload=bytes(1460)), make_segment(IPV6_SERVICE, payload=b""),
               make_segment(IPV4_SERVICE, payload=b""), make_syn("192.0.2.1:22"), to_ipv4 / UDP(dport=443),
               to_ipv4 / ICMP(type=3, code=4, nexthopmtu=1280), to_ipv6 / ICMPv6PacketTooBig(mtu=1280),
               *fragment(make_segment(IPV4_SERVICE, payload=bytes(1000)), 600)]
    for packet in packets:
        for tags in TAG_STACKS[:2] if len(packet) == 1500 else TAG_STACKS:
            padding = b"\xa5" * max(0, 46 - len(packet))
            link.send_frame(link.make_frame(packet, tags) + padding)
            assert link.receive_frame() == link.make_frame(packet, tags, is_returned=True) + padding


def test_the_program_serves_256_services_and_port_ranges(link):
    addresses = [form.format(index) for form in ("192.0.2.{}", "[2001:db8::{}]") for index in range(2, 129)]
    link.start_filter(*(f"--service={address}:80-{100 + index}" for index, address in enumerate(addresses)))
    for service in [*SERVICES, *(f"{address}:{80 + index}" for index, address in enumerate(addresses))]:
        request_cookie(link, make_syn(service))
    other_syn = make_syn("192.0.2.8:443")
    assert link.exchange_packet(other_syn) == bytes(other_syn)


def test_jumbo_frames_are_returned_unchanged(link):
    link.router.run_ip(f"link set {ROUTER_INTERFACE} mtu 9000")
    link.host.run_ip(f"link set {FILTER_INTERFACE} mtu 9000")
    link.start_filter()
    segment = make_segment(IPV4_SERVICE, payload=random.Random(1).randbytes(8960))
    assert link.exchange_packet(segment) == bytes(segment)


def add_extension_headers(packet, sizes):
    extended = IPv6(src=packet.src, dst=packet.dst)
    for size in sizes:
        extended /= IPv6ExtHdrDestOpt(options=[PadN(optdata=bytes(size // 8 - 3))] * 8)
    return extended / packet[TCP]


@pytest.mark.parametrize("sizes", [[600], [1400], [64] * 5, [1600] * 5],
                         ids=["600_bytes", "1400_bytes", "five_headers", "jumbo"])
def test_a_session_with_long_extension_headers_passes(link, nodes, connect_tunnel, sizes):
    link.router.run_ip(f"link set {ROUTER_INTERFACE} mtu 9000")
    link.host.run_ip(f"link set {FILTER_INTERFACE} mtu 9000")
    link.start_filter()
    segment = bytes(add_extension_headers(make_segment(IPV6_SERVICE), sizes))
    assert link.exchange_packet(segment) == segment
    assert bytes(connect_tunnel(nodes.start_filter()).exchange_packet(segment)) == segment


def test_long_extension_headers_take_no_syn_past_the_filter(link):
    node = link.start_filter()
    link.send_frame(link.make_frame(add_extension_headers(make_syn(IPV6_SERVICE), [600])))
    wait_until(lambda: +count_packets(node) == {"bad_ip_header": 1}, "the verdict")
    assert link.receive_frame(SETTLE_TIME_S) is None


@pytest.mark.parametrize("service", SERVICES)
def test_truncated_packets_are_dropped_and_counted(link, service):
    node = link.start_filter()
    header_size = 20 if service == IPV4_SERVICE else 40
    packets = [bytes(packet)[:size] for packet in (make_syn(service), make_segment(service))
               for size in range(header_size, len(packet))]
    for packet in packets:
        link.send_frame(link.make_frame(packet))
    wait_until(lambda: count_packets(node).total() == len(packets), "every verdict")
    assert link.receive_frame(SETTLE_TIME_S) is None
    assert +count_packets(node) == {"truncated": len(packets)}


def test_frames_for_another_station_are_not_returned(link):
    node = link.start_filter()
    link.send_frame(bytes.fromhex("020000000099") + link.make_frame(make_syn(IPV4_SERVICE))[6:])
    assert link.receive_frame(SETTLE_TIME_S) is None
    assert count_packets(node).total() == 0


@pytest.mark.parametrize("family, router_address, host_address", [
    (socket.AF_INET, "198.18.255.1/24", "198.18.255.2/24"),
    (socket.AF_INET6, "2001:db8:ff::1/64", "2001:db8:ff::2/64")])
def test_the_host_keeps_neighbour_resolution_and_its_own_traffic(link, family, router_address, host_address):
    link.start_filter()
    link.router.add_addresses(ROUTER_INTERFACE, router_address)
    link.host.add_addresses(FILTER_INTERFACE, host_address)
    bgp_endpoint = (host_address.split("/")[0], 179)
    with (socket.create_server(bgp_endpoint, family=family) as listener,
          link.router.create_socket(family) as peer):
        peer.settimeout(TIMEOUT_S)
        peer.connect(bgp_endpoint)
        peer.sendall(b"open")
        with listener.accept()[0] as connection:
            assert connection.recv(4) == b"open"


def test_restarts_replace_the_program_without_losing_a_session_packet(link):
    node = link.start_filter()
    segment = bytes(make_segment(IPV4_SERVICE))
    is_finished = threading.Event()

    def exchange_segments():
        while not is_finished.is_set():
            assert link.exchange_packet(segment) == segment

    program_ids = {link.get_program_id()}
    with concurrent.futures.ThreadPoolExecutor() as executor:
        session = executor.submit(exchange_segments)
        try:
            for signal_number in (signal.SIGKILL, signal.SIGTERM, signal.SIGKILL):
                node.stop(signal_number)
                node = link.start_filter()
                program_ids.add(link.get_program_id())
                wait_until(lambda: count_packets(node)["segment"] > 0, "a session packet")
        finally:
            is_finished.set()
        session.result()
    assert len(program_ids) == 4


def test_a_second_filter_fails_and_leaves_the_first_in_place(link):
    node = link.start_filter()
    assert "stop the process" in run_command(*link.make_filter_command(), expected_code=1).stderr
    assert node.is_ready()
    request_cookie(link, make_syn(IPV4_SERVICE))


@pytest.mark.slow
def test_a_running_filter_of_the_previous_release_is_left_in_place(link, nodes):
    nodes.start_command(get_released_syntick(), *link.make_filter_command()[1:])
    assert "another filter is running" in run_command(*link.make_filter_command(), expected_code=1).stderr
    assert "is running" in run_syntick("filter", "detach", "--interface", FILTER_INTERFACE,
                                       expected_code=1).stderr
    assert link.get_program_id() is not None


def test_an_unprivileged_socket_does_not_keep_the_filter_from_starting(link):
    def list_abstract_names():
        lines = link.host.run_command("ss", "--no-header", "--unix", "--all").splitlines()
        return {word for line in lines for word in line.split() if word.startswith("@")}

    node = link.start_filter()
    names = list_abstract_names()
    node.stop()
    with contextlib.ExitStack() as stack:
        for name in names:
            stack.enter_context(link.host.create_socket(socket.AF_UNIX)).bind("\0" + name[1:])
        link.start_filter()
        request_cookie(link, make_syn(IPV4_SERVICE))


def test_syns_pass_until_the_keyring_is_read(link, keyring_path, tmp_path):
    late_keyring_path = tmp_path / "late.toml"
    node = link.start_filter(keyring=late_keyring_path, wait_for_ready=False)
    syn = make_syn(IPV4_SERVICE)
    assert link.exchange_packet(syn) == bytes(syn)
    assert not node.is_ready()
    keyring_path.rename(late_keyring_path)
    node.wait_until_ready()
    request_cookie(link, syn)


def test_the_program_follows_a_rotation(link, keyring_path):
    node = link.start_filter()
    syns = (make_syn(IPV4_SERVICE, source_port=port) for port in itertools.count(2000))
    # A repeated completion is invalid under any key, so each attempt needs its own.
    old_completions = [make_reply(request_cookie(link, next(syns))) for _ in range(100)]

    def is_counted_as(result, completion):
        count = node.get_counters()["completions"][result]
        link.exchange_packet(completion)
        time.sleep(SETTLE_TIME_S)
        return node.get_counters()["completions"][result] > count

    wait_until(lambda: is_counted_as("valid", old_completions.pop()), "a cookie of the old key to validate")
    for step in ("stage", "activate"):
        run_syntick("keys", step, "--keyring", keyring_path)
    run_syntick("keys", "retire", "--keyring", keyring_path, "--rotation-time-ms",
                int(time.time() - 3600) * 1000)
    wait_until(lambda: is_counted_as("invalid", old_completions.pop()), "the old key to expire")
    new_completion = make_reply(request_cookie(link, next(syns)))
    wait_until(lambda: is_counted_as("valid", new_completion), "a cookie of the new key to validate")


def test_max_reply_rate_sheds_syns_but_not_segments(link):
    node = link.start_filter("--max-reply-rate", 200)
    syn, segment = link.make_frame(make_syn(IPV4_SERVICE)), link.make_frame(make_segment(IPV4_SERVICE))
    start_s = time.monotonic()
    for _ in range(2000):
        link.send_frame(syn)
        link.send_frame(segment)
        time.sleep(0.0002)
    wait_until(lambda: count_packets(node).total() == 4000, "every verdict")
    counts = count_packets(node)
    assert 0 < counts["syn_answered"] <= 200 * (time.monotonic() - start_s + 0.1)
    assert counts["shed"] == 2000 - counts["syn_answered"]
    assert counts["segment"] == 2000


def test_overload_of_syns_costs_sessions_a_retransmission(nodes, keyring_path):
    """A limit. Deferred polls allow the filter, on any machine, one ring of 256 frames every 0.25 s."""
    def send_packet(packet):
        try:
            sender.sendto(link.make_frame(packet), (ROUTER_INTERFACE, 0))
        except OSError as error:  # a veth reports its peer's full ring
            if error.errno != errno.ENOBUFS:
                raise

    def has_marker_returned():
        send_packet(marker)
        returned_packets.update(frame[14:] for frame in iter(lambda: link.receive_frame(0.05), None))
        return marker in returned_packets

    marker, *segments = (bytes(make_segment(IPV4_SERVICE, sequence)) for sequence in range(65))
    returned_packets = set()
    with FilterLink(nodes, keyring_path, queue_count=1) as link:
        link.start_filter()
        sender = link.enter_context(link.router.create_socket(socket.AF_PACKET, socket.SOCK_RAW))
        # Frames in the ring count against the send buffer, whose default size would pace the sender.
        sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 32 << 20)
        link.host.run_command("unshare", "--mount", "sh", "-ec", f"""mount -t sysfs sysfs /sys
            echo 250000000 > /sys/class/net/{FILTER_INTERFACE}/gro_flush_timeout
            echo 1000 > /sys/class/net/{FILTER_INTERFACE}/napi_defer_hard_irqs""")
        link.exchange_packet(make_reply(request_cookie(link, make_syn(IPV4_SERVICE))))
        forged_syn = bytes(make_syn(IPV4_SERVICE, source="240.0.0.1"))
        for segment in segments:
            for packet in [forged_syn] * 100 + [segment]:
                send_packet(packet)
        wait_until(has_marker_returned, "an empty receive ring")
        lost_segments = set(segments) - returned_packets
        assert lost_segments
        for segment in lost_segments:
            send_packet(segment)
        marker = bytes(make_segment(IPV4_SERVICE, len(segments) + 1))
        wait_until(has_marker_returned, "the retransmissions")
        assert returned_packets.issuperset(segments)


def test_a_reload_changes_the_services_and_the_standby_rate(link, nodes, tmp_path):
    config_path = tmp_path / "filter.toml"
    config_path.write_text(f"service = '{IPV4_SERVICE}'\nstandby_rate = 100\n")
    command = [word for word in link.make_filter_command("--config", config_path)
               if word not in ("--service", *SERVICES)]
    node = nodes.start_command(*command)
    syn = make_syn(IPV4_SERVICE)
    wait_until(lambda: link.exchange_packet(syn) == bytes(syn) and count_packets(node)["standby"],
               "a SYN to pass on standby")
    program_id = link.get_program_id()
    config_path.write_text("service = '192.0.2.1:7000-7999'\n")
    assert reload_node(node) == ""
    request_cookie(link, make_syn("192.0.2.1:7500"))
    assert link.exchange_packet(syn) == bytes(syn)
    assert link.get_program_id() == program_id


@pytest.mark.parametrize("kept_service, removed_service", [SERVICES, SERVICES[::-1]])
@pytest.mark.parametrize("is_reloaded", [True, False])
def test_restarts_keep_returning_the_sessions_of_a_removed_address(link, nodes, tmp_path, kept_service,
                                                                   removed_service, is_reloaded):
    config_path = tmp_path / "filter.toml"
    config_path.write_text(f"service = {list(SERVICES)}\n")
    command = [word for word in link.make_filter_command("--config", config_path)
               if word not in ("--service", *SERVICES)]
    node = nodes.start_command(*command)
    config_path.write_text(f"service = '{kept_service}'\n")
    if is_reloaded:
        assert reload_node(node) == ""
    for _ in range(2):
        node.stop()
        node = nodes.start_command(*command)
        node.wait_until_ready()
        request_cookie(link, make_syn(kept_service))
        for packet in (make_segment(removed_service), make_syn(removed_service)):
            assert link.exchange_packet(packet) == bytes(packet)


def test_detach_refuses_while_the_program_is_in_use(link):
    def run_detach(*arguments, **options):
        return run_syntick("filter", "detach", "--interface", FILTER_INTERFACE, *arguments, **options)

    node = link.start_filter()
    assert "stop it first" in run_detach(expected_code=1).stderr
    node.stop()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        refusal = executor.submit(run_detach, expected_code=1)
        while not refusal.done():
            link.exchange_packet(make_segment(IPV4_SERVICE))
    assert "syntick remove" in refusal.result().stderr
    assert link.get_program_id() is not None

    assert "detached" in run_detach().stdout
    assert link.get_program_id() is None
    assert "no program" in run_detach().stdout

    node = link.start_filter()
    run_detach("--force")
    wait_until(lambda: not node.is_ready(), "the filter to notice")


def test_readiness_follows_the_link(link):
    node = link.start_filter()
    link.router.run_ip(f"link set {ROUTER_INTERFACE} down")
    wait_until(lambda: not node.is_ready(), "the filter to notice")
    link.router.run_ip(f"link set {ROUTER_INTERFACE} up")
    node.wait_until_ready()
    request_cookie(link, make_syn(IPV4_SERVICE))


def test_the_options_of_af_xdp_are_ignored_or_refused(link):
    assert "delete that setting" in run_command(*link.make_filter_command("--offload=false"),
                                                expected_code=2).stderr
    assert link.start_filter("--workers", 5, "--offload").get_status()["xdp"]["offload"]
    request_cookie(link, make_syn(IPV4_SERVICE))


def test_start_up_names_the_setting_to_change(link):
    link.host.run_command("ethtool", "-K", FILTER_INTERFACE, "tx", "on")
    error = run_command(*link.make_filter_command(), expected_code=2).stderr
    assert f"ethtool -K {FILTER_INTERFACE} tx off" in error
    assert link.get_program_id() is None
