"""Floods of forged ACKs and RSTs cost the process and Linux a bounded amount of work."""

import os
import pathlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cookie_reference.packets import ACK, RST
from support.admission_suite import GREETING
from support.cookie_modes import beside_stock
from support.forged_packets import forge_segments, repeat_packets, send_packets
from support.kernel_host import SERVICES, receive_exactly
from support.linux_clients import FIRST_CLIENT_PORT, RESET_ON_CLOSE, close_silently, run_clients
from support.processes import run_syntick
from support.routed_host import get_network_statistics
from support.waiting import wait_until

pytestmark = pytest.mark.root

KEY_GRACE_S = 5


@pytest.fixture
def keyring_path(tmp_path):
    """The largest window and a second key make a search eight times as expensive as by default."""
    path = tmp_path / "keyring.toml"
    run_syntick("keys", "init", "--keyring", path, "--window", 65535)
    run_syntick("keys", "stage", "--keyring", path)
    return path


def get_thread_cpu_time_s(process, name):
    (status,) = (text for path in pathlib.Path(f"/proc/{process.pid}/task").glob("*/stat")
                 if f"({name})" in (text := path.read_text()))
    return sum(map(int, status.split()[13:15])) / os.sysconf("SC_CLK_TCK")


@beside_stock
@pytest.mark.parametrize("payload, copy_count, search_delay_s", [
    (b"x", 1, 0), pytest.param(b"x", 3, 0, marks=pytest.mark.slow),
    pytest.param(b"", 1, KEY_GRACE_S, marks=pytest.mark.slow)], ids=["data", "repeated_data", "bare"])
def test_ack_flood_neither_takes_a_core_nor_delays_a_client_on_an_abandoned_tuple(
        testbed, payload, copy_count, search_delay_s):
    def open_session(service, port):
        client = testbed.connect(service, port)
        assert receive_exactly(client, len(GREETING)) == GREETING
        return client

    def measure_session_start(service, port):
        time.sleep((port - FIRST_CLIENT_PORT) / 10)
        start_time = time.monotonic()
        open_session(service, port)
        return time.monotonic() - start_time

    def get_cpu_time_s():
        return get_thread_cpu_time_s(testbed.node.process, "admission") if testbed.node else 0

    testbed.start_application("greeting")
    testbed.start_syntick()
    clients = run_clients(open_session)
    packets = forge_segments(8000, flags=ACK, payload=payload) * copy_count
    time.sleep(1)  # for the delayed ACKs, and for the server to expect a filter's cookies
    for client in clients:
        close_silently(client)

    send_packets(testbed, packets)
    time.sleep(search_delay_s)
    start_time, start_cpu_time_s = time.monotonic(), get_cpu_time_s()
    assert max(run_clients(measure_session_start)) < 3
    assert get_cpu_time_s() - start_cpu_time_s < (time.monotonic() - start_time) / 2


@pytest.mark.parametrize("mode", ["auto"])
def test_flood_of_one_segment_draws_few_resets(testbed):
    """Linux alone resets every copy."""
    testbed.create_listener()
    testbed.start_syntick()
    testbed.node.stop()
    time.sleep(1)  # for its heartbeat to expire
    packets = forge_segments(2, flags=ACK, payload=b"x") * 500
    start_count, start_time = get_network_statistics(testbed.server)["TcpOutRsts"], time.monotonic()
    for _ in range(3):
        send_packets(testbed, packets)
        time.sleep(0.6)
    reset_count = get_network_statistics(testbed.server)["TcpOutRsts"] - start_count
    assert 2 <= reset_count / len(SERVICES) <= 2.5 * (time.monotonic() - start_time)


@pytest.mark.parametrize("mode", ["always"])
def test_reset_flood_reaches_linux_at_a_bounded_rate_and_hides_no_abort(testbed):
    def send_flood(packets):
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])  # the limit is for each CPU
        send_packets(testbed, packets)

    testbed.create_listener()
    testbed.start_syntick()
    testbed.node.stop()  # its self-test would add segments
    packets = forge_segments(1000, flags=RST | ACK)
    start_count, start_time = get_network_statistics(testbed.server)["TcpInSegs"], time.monotonic()
    with ThreadPoolExecutor() as executor:
        executor.submit(send_flood, packets * 20).result()
    passed_count = get_network_statistics(testbed.server)["TcpInSegs"] - start_count
    assert passed_count <= 1000 * (1.01 + time.monotonic() - start_time)

    with repeat_packets(testbed, packets):
        for service in SERVICES * 50:
            testbed.connect(service, options=[RESET_ON_CLOSE]).close()
    wait_until(lambda: not testbed.get_socket_details(), "every connection to end")
