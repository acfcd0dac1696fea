"""The tests that every server backend passes, with a filter and with the server as the cookie's issuer.

A backend subclasses AdmissionSuite and provides the fixture `start_server`, a function
(app="echo", environment=None) -> Server. The server uses the fixture `keyring_path` and
NodeLauncher.SERVICES, and runs `app`: "echo", "echo-once" (closes after its first echo) or "greeting" (sends
GREETING, then echoes). A Server has:

    node                            its process, a Node
    link                            send_packets(*packets) and receive_packet(timeout_s), like TunnelClient
    count_accepts()                 the number of connections opened so far
    restart_process()               kills `node` and replaces it
"""

import itertools
import random
import time

import pytest
from scapy.layers.inet import ICMP, IP, TCP
from scapy.layers.inet6 import ICMPv6PacketTooBig, IPv6
from scapy.packet import Padding

from harness.clock import FakeClock
from support.processes import NodeLauncher, run_syntick
from support.scripted_tcp import (SILENCE_S, WINDOWS_SYN_OPTIONS, Connector, PortDemultiplexer,
                                  ScriptedConnection, get_option, get_payload, subtract_sequences)
from support.tunnel import LINUX_SYN_OPTIONS
from support.waiting import TIMEOUT_S, wait_until

GREETING = b"220 syntick ready\r\n"
IPV4_SERVICE, IPV6_SERVICE = NodeLauncher.SERVICES
RETRANSMISSION_INTERVAL_S = 0.2

both_families = pytest.mark.parametrize("service", NodeLauncher.SERVICES, ids=["ipv4", "ipv6"])
both_layouts = pytest.mark.parametrize("options", [LINUX_SYN_OPTIONS, WINDOWS_SYN_OPTIONS],
                                       ids=["timestamps", "no_timestamps"])
filter_as_issuer = pytest.mark.parametrize("issuer", ["filter"])


def make_data(size):
    return random.Random(size).randbytes(size)


def make_packet_too_big(quoted_packet, mtu):
    quote = bytes(quoted_packet)[:128]
    if IP in quoted_packet:
        return IP(src="198.18.0.254", dst=quoted_packet.src) / ICMP(type=3, code=4, nexthopmtu=mtu) / quote
    return IPv6(src="2001:db8:1::fe", dst=quoted_packet.src) / ICMPv6PacketTooBig(mtu=mtu) / quote


def get_timestamp(packet):
    return get_option(packet, "Timestamp")[0]


def wait_for_accepts(server, count):
    wait_until(lambda: server.count_accepts() >= count, f"{count} accepts")
    assert server.count_accepts() == count


def wait_for_decision(server, reason):
    wait_until(lambda: server.node.get_counters()["admission_decisions"][reason] == 1, f"one {reason}")


def retransmit_until_echoed(connection, data):
    """Return the seconds until the server echoes `data`, the first bytes of the stream."""
    start_time = time.monotonic()
    while not connection.received_bytes:
        assert time.monotonic() - start_time < TIMEOUT_S, "the completion was never accepted"
        connection.send_segment(data, offset=0)
        time.sleep(RETRANSMISSION_INTERVAL_S)
        while connection.receive_segment(0.01) is not None:
            pass
    elapsed_s = time.monotonic() - start_time
    connection.sent_size = len(data)
    connection.expect_stream(data)
    return elapsed_s


class AdmissionSuite:
    @pytest.fixture(params=["filter", "server"])
    def issuer(self, request):
        return request.param

    @pytest.fixture
    def start_fleet(self, start_server, nodes, connect_tunnel, issuer, tmp_path):
        """A function that starts a server and the issuer, and returns the Server and a Connector.

        The Server gains the attribute `issuer_node`.
        """
        def start(service=IPV4_SERVICE, filter_clock_offset_s=0, **server_options):
            server = start_server(**server_options)
            issuer_link = server_link = PortDemultiplexer(server.link)
            server.issuer_node = server.node
            if issuer == "filter":
                clock = FakeClock(tmp_path / "filter-clock", filter_clock_offset_s)
                environment = clock.environment if filter_clock_offset_s else None
                server.issuer_node = nodes.start_filter(environment=environment)
                issuer_link = PortDemultiplexer(connect_tunnel(server.issuer_node))
            return server, Connector(issuer_link, server_link, service)
        return start

    @both_families
    @both_layouts
    def test_fresh_server_accepts_and_echoes(self, start_fleet, service, options):
        server, connector = start_fleet(service)
        connection = connector.request_cookie(options=options)
        connection.send_segment()
        connection.expect_echo(make_data(5000))
        connection.close()
        wait_for_accepts(server, 1)

    def test_completion_may_carry_data_and_fin(self, start_fleet):
        _, connector = start_fleet()
        connection = connector.request_cookie()
        connection.send_segment(b"request", flags="FA")
        connection.receive_until(lambda: connection.has_received_fin)
        assert connection.received_bytes == b"request"

    @both_layouts
    def test_later_segment_never_opens_a_shifted_stream(self, start_fleet, options):
        server, connector = start_fleet()
        connection = connector.request_cookie(options=options)
        data = make_data(310)
        for offset in [-1, *range(1, 301)]:
            connection.send_segment(data[offset:] if offset > 0 else b"", offset)
        assert connection.receive_until_silence() == []
        assert server.count_accepts() == 0
        connection.expect_echo(data)

    def test_first_segments_in_any_order_and_with_any_one_lost(self, start_fleet):
        server, connector = start_fleet()
        segments = [(b"", 0), (b"one", 0), (b"two", 3), (b"three", 6)]
        cases = list(itertools.product(itertools.permutations(segments), [None, *segments]))
        for order, lost_segment in cases:
            connection = connector.request_cookie(options=WINDOWS_SYN_OPTIONS)
            first_transmissions = [segment for segment in order if segment != lost_segment]
            for payload, offset in first_transmissions + segments:
                connection.send_segment(payload, offset)
            connection.sent_size = len(b"onetwothree")
            connection.expect_stream(b"onetwothree")
        wait_for_accepts(server, len(cases))

    def test_segment_at_the_end_of_the_first_window_is_not_reset(self, start_fleet):
        _, connector = start_fleet()
        connection = connector.request_cookie()
        for _ in range(3):
            connection.send_segment(offset=connection.syn_ack[TCP].window, flags="FA")
        assert connection.receive_until_silence() == []
        connection.expect_echo(b"request")

    @both_families
    def test_session_that_the_server_lost_is_reset(self, start_fleet, service):
        server, connector = start_fleet(service)
        connection = connector.request_cookie()
        connection.sent_size, connection.received_bytes = 100, bytes(100)
        connection.expect_reset(connection.send_segment(b"request"))
        assert server.count_accepts() == 0

    def test_cookie_is_refused_on_another_tuple(self, start_fleet):
        server, connector = start_fleet()
        syn_ack = connector.request_cookie().syn_ack
        syn_ack[TCP].dport += 1
        connection = ScriptedConnection(connector.server_link, syn_ack)
        connection.expect_reset(connection.send_segment(b"request"))
        assert server.count_accepts() == 0

    def test_bare_completion_draws_the_greeting(self, start_fleet):
        _, connector = start_fleet(app="greeting")
        connection = connector.request_cookie()
        connection.send_segment()
        connection.expect_stream(GREETING)

    @filter_as_issuer
    @pytest.mark.parametrize("age_s", [1, 119])
    @pytest.mark.parametrize("data", [b"", b"request"], ids=["bare", "with_data"])
    def test_late_completion_opens_the_connection(self, start_fleet, age_s, data):
        _, connector = start_fleet(app="greeting", filter_clock_offset_s=-age_s)
        connection = connector.request_cookie()
        connection.send_segment(data)
        connection.expect_stream(GREETING + data)

    def test_cookies_from_each_step_of_a_rotation_are_accepted(self, start_fleet, keyring_path):
        server, connector = start_fleet()
        connections = [connector.request_cookie()]
        for generation, step in enumerate(["stage", "activate", "retire"], 2):
            run_syntick("keys", step, "--keyring", keyring_path)
            wait_until(lambda: all(node.get_status()["keyring"]["generation"] == generation
                                   for node in (server.node, server.issuer_node)), f"generation {generation}")
            connections.append(connector.request_cookie())
        for connection in connections:
            connection.expect_echo(b"request")

    @filter_as_issuer
    @pytest.mark.parametrize("step_s", [1, -1, 12 * 365 * 86400, -12 * 365 * 86400])
    def test_connection_survives_a_clock_step_and_service_resumes(self, start_fleet, tmp_path, step_s):
        clock = FakeClock(tmp_path / "server-clock")
        server, connector = start_fleet(environment=clock.environment)
        established = connector.request_cookie()
        established.expect_echo(b"before")
        for step_count, offset_s in enumerate([step_s, 0], 1):
            clock.set_offset(offset_s)
            wait_until(lambda: server.node.get_status()["clock"]["step_count"] >= step_count, "the report")
            established.expect_echo(b"after")
        retransmit_until_echoed(connector.request_cookie(), b"new")

    @pytest.mark.parametrize("other_options, expected_shifts", [
        ([("SAckOK", b"")], list(range(2, 15))),
        ([("SAckOK", b""), ("Timestamp", (1, 0))], list(range(15))),
        ([("Timestamp", (1, 0))], list(range(15)))], ids=["sack", "sack_timestamps", "timestamps"])
    def test_window_scale_is_never_overstated(self, start_fleet, other_options, expected_shifts):
        _, connector = start_fleet()
        window_size, data = 16384, make_data(20000)
        scaled_shifts, connections = [], []
        for shift in range(15):
            connection = connector.request_cookie(options=[("MSS", 1460), ("WScale", shift), *other_options])
            is_scaled = get_option(connection.syn_ack, "WScale") is not None
            scaled_shifts += [shift] * is_scaled
            connection.window = window_size >> shift if is_scaled else window_size
            connection.send_stream(data)
            shortfall = 0 if 0 in expected_shifts else {3: 1, 4: 2, 11: 1, 13: 1, 14: 2}.get(shift, 0)
            minimum_size = window_size // 2 >> shortfall
            connection.receive_until(lambda: len(connection.received_bytes) > minimum_size, False)
            connections.append(connection)
        time.sleep(SILENCE_S)
        for connection in connections:
            while connection.receive_segment(0.001) is not None:
                pass
            assert len(connection.received_bytes) <= window_size
            connection.send_segment()
            connection.expect_stream(data)
        assert scaled_shifts == expected_shifts

    def test_announced_window_is_usable_at_once(self, start_fleet):
        _, connector = start_fleet()
        connection = connector.request_cookie()
        assert connection.syn_ack[TCP].window >= get_option(connection.syn_ack, "MSS")
        connection.expect_echo(make_data(connection.syn_ack[TCP].window))

    @filter_as_issuer
    @pytest.mark.parametrize("offset_s", [-5, 5])
    def test_timestamps_continue_from_the_syn_ack(self, start_fleet, offset_s):
        _, connector = start_fleet(filter_clock_offset_s=offset_s)
        connection = connector.request_cookie()
        connection.expect_echo(make_data(3000))
        values = [get_timestamp(packet) for packet in [connection.syn_ack, *connection.received_packets]]
        assert all(subtract_sequences(later, earlier) >= 0 for earlier, later in itertools.pairwise(values))

    def test_timestamps_may_wrap(self, start_fleet):
        _, connector = start_fleet()
        connection = connector.request_cookie(options=[("MSS", 1460), ("Timestamp", (2**32 - 3, 0))])
        # The client may alter these option bits, which puts the server within 2^20 ms of its own wrap.
        connection.timestamp_echo |= 0xfff00000
        for _ in range(5):
            connection.expect_echo(b"request")
        values = [connection.timestamp_echo, *map(get_timestamp, connection.received_packets)]
        assert all(subtract_sequences(later, earlier) >= 0 for earlier, later in itertools.pairwise(values))

    @both_families
    def test_timestamps_after_a_zero_echo_pass_paws(self, start_fleet, service):
        _, connector = start_fleet(service)
        for mss, flags in itertools.product(range(1220, 1461, 20), ["S", "SEC"]):
            connection = connector.request_cookie(options=[("MSS", mss), *LINUX_SYN_OPTIONS[1:]], flags=flags)
            connection.timestamp_echo = 0
            connection.expect_echo(b"request")
            assert all(subtract_sequences(get_timestamp(packet), get_timestamp(connection.syn_ack)) >= 0
                       for packet in connection.received_packets)

    @both_families
    @pytest.mark.parametrize("mss", [1220, 1360, 1460])
    def test_segments_fit_the_mss_of_the_client(self, start_fleet, service, mss):
        _, connector = start_fleet(service)
        connection = connector.request_cookie(options=[("MSS", mss), *WINDOWS_SYN_OPTIONS[1:]])
        server_mss = get_option(connection.syn_ack, "MSS")
        assert server_mss == (1460 if service == IPV4_SERVICE else 1440)
        connection.send_segment(make_data(server_mss))
        connection.expect_stream(make_data(server_mss))
        assert max(len(get_payload(packet)) for packet in connection.received_packets) == min(mss, server_mss)

    @both_families
    def test_packet_too_big_shrinks_segments_only_if_it_quotes_data_in_flight(self, start_fleet, service):
        _, connector = start_fleet(service)
        connection = connector.request_cookie(options=WINDOWS_SYN_OPTIONS)

        def echo_with_error(sequence_shift):
            """Lose the echo of 1400 bytes and report it. Return the size of the next packet with data."""
            received_bytes = connection.received_bytes
            connection.send_segment(make_data(1400))
            connection.receive_until(lambda: connection.received_bytes != received_bytes, False)
            quoted_packet = connection.received_packets[-1].copy()
            quoted_packet[TCP].seq = (quoted_packet[TCP].seq + sequence_shift) % 2**32
            connection.link.send_packets(make_packet_too_big(quoted_packet, 1280))
            connection.received_bytes = received_bytes
            connection.expect_stream(received_bytes + make_data(1400))
            return len(connection.received_packets[-1])

        assert echo_with_error(2**30) > 1280
        connection.receive_until_silence()
        echo_with_error(0)
        connection.receive_until_silence()
        connection.received_packets.clear()
        connection.send_segment(make_data(1400))
        connection.expect_stream(make_data(1400) * 3)
        assert max(len(packet) for packet in connection.received_packets) == 1280

    @both_families
    @pytest.mark.parametrize("app", ["echo", "echo-once"], ids=["client_closes", "server_closes"])
    def test_closed_tuple_is_reused_and_its_completion_is_not_replayed(self, start_fleet, service, app):
        server, connector = start_fleet(service, app=app)
        old = connector.request_cookie()
        old_completion = old.send_segment(b"old")
        old.expect_stream(b"old")
        old.receive_until(lambda: app == "echo" or old.has_received_fin)
        old.close()
        old.receive_until_silence()
        old.link.send_packets(old_completion)
        replies = iter(lambda: old.link.receive_packet(old.port, SILENCE_S), None)
        assert not any(get_payload(packet) for packet in replies)

        new = connector.request_cookie(port=old.port)
        new.send_segment(b"new")  # not retransmitted
        new.link.send_packets(old_completion)
        new.expect_stream(b"new")
        wait_for_accepts(server, 2)

    @both_families
    def test_completion_is_not_replayed_after_a_restart(self, start_fleet, service):
        server, connector = start_fleet(service)
        old, in_flight = connector.request_cookie(), connector.request_cookie()
        completion = old.send_segment(b"old")
        old.expect_stream(b"old")
        old.send_segment(flags="R")
        server.restart_process()
        accept_count = server.count_accepts()

        old.link.send_packets(completion)
        wait_for_decision(server, "replay")
        in_flight.expect_echo(b"request")
        wait_for_accepts(server, accept_count + 1)

    def test_replayed_completion_does_not_disturb_the_next_connection(self, start_fleet):
        server, connector = start_fleet()
        old = connector.request_cookie()
        old_completion = old.send_segment(b"old")
        old.expect_stream(b"old")
        old.close()
        old.receive_until_silence()
        new = connector.request_cookie(port=old.port)
        new.expect_echo(b"new")
        for _ in range(10):
            new.link.send_packets(old_completion)
            time.sleep(RETRANSMISSION_INTERVAL_S)
        new.expect_echo(b"more")
        wait_for_accepts(server, 2)

    def test_duplicate_completion_opens_one_connection(self, start_fleet):
        server, connector = start_fleet()
        connection = connector.request_cookie()
        completion = connection.send_segment(b"request")
        for _ in range(20):
            connection.link.send_packets(completion)
        connection.expect_stream(b"request")
        connection.expect_echo(b"next")
        wait_for_accepts(server, 1)

    @both_families
    def test_abandoned_tuple_is_reused_by_a_client_that_echoes_two_nonces(self, start_fleet, service):
        server, connector = start_fleet(service)
        old = connector.request_cookie()
        new = connector.request_cookie(port=old.port)
        old.expect_echo(b"old")
        old.receive_until_silence()
        retransmit_until_echoed(new, b"new")
        assert sum(-2**15 < new.get_server_offset(packet) < -2 for packet in new.received_packets) >= 2
        wait_for_accepts(server, 2)

    def test_valid_cookie_does_not_end_a_live_connection(self, start_fleet):
        server, connector = start_fleet()
        live = connector.request_cookie()
        other = connector.request_cookie(port=live.port)
        live.expect_echo(b"before")
        for _ in range(12):
            other.send_segment(b"other", offset=0)
            if live.receive_segment(RETRANSMISSION_INTERVAL_S) is not None:
                live.send_segment()
                time.sleep(RETRANSMISSION_INTERVAL_S)
        live.expect_echo(b"after")
        assert server.count_accepts() == 1

    def test_inexact_resets_and_forged_acks_do_not_end_a_connection(self, start_fleet):
        _, connector = start_fleet()
        connection = connector.request_cookie()
        connection.expect_echo(b"before")
        for distance in [1, 1000, -1000, 2**31]:
            connection.send_segment(offset=connection.sent_size + distance, flags="R")
            forged = connection.make_segment(b"forged", connection.sent_size + distance - 1)
            forged[TCP].ack ^= 2**30
            connection.link.send_packets(forged)
        connection.expect_echo(b"after")

    @pytest.mark.parametrize("flags", [0x002, 0x0c2, 0x1c2])
    def test_ecn_syn_completes_whatever_the_ip_header_bits(self, start_fleet, flags):
        _, connector = start_fleet()
        connection = connector.request_cookie(flags=flags)
        has_ecn = bool(connection.syn_ack[TCP].flags.E)
        assert has_ecn == (flags != 0x002)
        completion = connection.make_segment(b"request")
        completion.tos, completion.ttl = 0xb8 | (3 if has_ecn else 0), 9  # 3: congestion experienced
        connection.link.send_packets(completion)
        connection.sent_size = len(b"request")
        connection.expect_stream(b"request")
        assert bool(connection.received_packets[-1][TCP].flags.E) == has_ecn

    def test_unknown_options_and_syn_data_are_not_accepted(self, start_fleet):
        _, connector = start_fleet()
        unknown_options = [(30, b"\x01\x81"), (34, bytes(8)), (254, b"\xf9\x89"), (99, b"x")]
        data = make_data(517)
        syn = connector.make_syn(options=[("MSS", 1460), *unknown_options]) / data
        connection = connector.request_cookie(syn)
        assert [name for name, _ in connection.syn_ack[TCP].options] == ["MSS"]
        assert get_payload(connection.syn_ack) == b""
        connection.expect_echo(data)

    @pytest.mark.parametrize("padding", [bytes(6), b"\xa5" * 6], ids=["zeros", "other_bytes"])
    def test_padding_is_not_data(self, start_fleet, padding):
        _, connector = start_fleet()
        connection = connector.request_cookie(connector.make_syn(options=[]) / Padding(padding))
        connection.link.send_packets(connection.make_segment() / Padding(padding))
        connection.expect_echo(b"request")

    def test_issuer_is_no_amplifier(self, start_fleet):
        _, connector = start_fleet()
        connection = connector.request_cookie()
        unanswered = [connector.make_syn(connection.port, flags=flags) for flags in ["SA", "R", "RA"]]
        for source in ["255.255.255.255", "224.0.0.1", connection.syn_ack.src]:
            unanswered.append(connector.make_syn(connection.port))
            unanswered[-1].src = source
        for packet in unanswered:
            connector.issuer_link.send_packets(packet)
        # Longer than the 1 s after which a stateful server would repeat its SYN-ACK.
        assert connector.issuer_link.receive_packet(connection.port, 1.3) is None
