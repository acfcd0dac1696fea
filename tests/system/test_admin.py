"""The admin endpoint and the life cycle that all daemons share."""

import contextlib
import pathlib
import re
import shutil
import signal
import socket

import pytest

from harness.admin import parse_endpoint
from support.processes import SYNTICK, run_syntick
from support.tunnel import make_syn
from support.waiting import TIMEOUT_S, wait_until


def connect_admin(node):
    return socket.create_connection(parse_endpoint(node.admin), timeout=TIMEOUT_S)


def get_samples(node):
    lines = node.request_path("/metrics").body.splitlines()
    samples = (line.split() for line in lines if not line.startswith("#"))
    return {name: float(value) for name, value in samples}


@pytest.fixture
def notify_socket():
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as receiver:
        receiver.bind("")  # a unique abstract address
        receiver.settimeout(TIMEOUT_S)
        yield receiver


def test_status_and_metrics_agree(nodes, connect_tunnel):
    node = nodes.start_filter()
    answered = 'syntick_packets_total{outcome="syn_answered"}'
    assert get_samples(node)[answered] == 0

    connect_tunnel(node).exchange_packet(make_syn(nodes.SERVICES[0]))
    wait_until(lambda: get_samples(node)[answered] == 1)
    status, samples = node.get_status(), get_samples(node)
    assert status["counters"]["packets"]["syn_answered"] == 1
    assert (status["role"], status["ready"], status["services"]) == ("filter", True, list(nodes.SERVICES))
    assert samples["syntick_keyring_generation"] == status["keyring"]["generation"] == 1
    assert samples[f'syntick_build_info{{role="filter",version="{status["version"]}"}}'] == 1
    assert status["resident_bytes"] > 0


def test_node_is_not_ready_until_it_has_a_keyring(nodes, keyring_path, tmp_path, notify_socket):
    late_path = tmp_path / "late.toml"
    address = "@" + notify_socket.getsockname()[1:].decode()
    node = nodes.start_filter(keyring=late_path, wait_for_ready=False, environment={"NOTIFY_SOCKET": address})
    messages = []
    wait_until(lambda: messages.append(notify_socket.recv(4096)) or b"STATUS=not ready" in messages[-1])
    response = node.request_path("/ready")
    assert response.status == 503 and str(late_path) in response.body
    assert get_samples(node)["syntick_ready"] == 0
    assert b"READY=1" in messages[-1] and b"no keyring" in messages[-1]  # `systemctl start` returns

    shutil.copy(keyring_path, late_path)
    wait_until(lambda: b"STATUS=ready" in notify_socket.recv(4096))
    assert node.is_ready()
    wait_until(lambda: notify_socket.recv(4096) == b"WATCHDOG=1")


def test_status_is_signed_only_for_a_valid_nonce(nodes):
    node = nodes.start_filter()
    assert "Syntick-Status-Mac" in node.request_path("/status?nonce=00ff").headers
    assert "Syntick-Status-Mac" not in node.request_path("/status").headers
    for query in ("nonce", "nonce=", "nonce=xyz", "nonce=00%0a", "nonce=00%00ff", "nonce=" + "0" * 129):
        assert node.request_path("/status?" + query).status == 400, query


def test_no_output_or_core_dump_holds_a_secret(nodes, keyring_path):
    node = nodes.start_filter()
    secret = re.search(r'secret = "([^"]+)"', keyring_path.read_text())[1]
    for path in ("/ready", "/status?nonce=00", "/metrics"):
        assert secret not in str(node.request_path(path))
    assert secret not in node.read_log()
    limits = pathlib.Path(f"/proc/{node.process.pid}/limits").read_text()
    assert re.search(r"Max core file size +0 +0 ", limits)


def test_only_get_and_head_of_known_paths_are_served(nodes):
    node = nodes.start_filter()
    assert node.request_path("/ready", "HEAD").status == 200
    assert node.request_path("/ready", "POST").status == 405
    assert node.request_path("/keys").status == 404


@pytest.mark.parametrize("request_bytes", [
    b"\x00\xff\x16\x03garbage\r\n\r\n",
    b"GET /" + b"a" * 1_000_000 + b" HTTP/1.1\r\n\r\n",
    b"GET /ready HTTP/1.1\r\n" + b"Header: value\r\n" * 100_000 + b"\r\n",
    b"GET /ready HTTP/1.1\r\nHost: a\r\nContent-Length: 99999999999\r\n\r\n" + b"a" * 1_000_000,
    b"GET /ready HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\nffffffff\r\n" + b"a" * 1_000_000,
    b"GET /ready HTTP/1.1\r\nHost: a\r\nContent-Length: -1\r\n\r\n",
], ids=["binary", "long_path", "many_headers", "large_body", "large_chunk", "negative_length"])
def test_malformed_request_is_refused(nodes, request_bytes):
    node = nodes.start_filter()
    with connect_admin(node) as connection, contextlib.suppress(ConnectionError):
        connection.sendall(request_bytes)
        assert not connection.recv(4096).startswith(b"HTTP/1.1 200")
    assert node.is_ready()


# A vertical bar stands for CRLF.
RFC_9112_CASES = [
    ("GET http://a:1/ready?x HTTP/1.1|Host: a||", [200]),
    ("GET HTTP://[::1]/ready HTTP/1.1|hOsT:\tb ||", [200]),
    ("GET http://a HTTP/1.1|Host: a||", [404]),
    ("GET http:///ready HTTP/1.1|Host: a||", [400]),
    ("GET ready HTTP/1.1|Host: a||", [400]),
    ("GET /%72eady HTTP/1.1|Host:||", [200]),
    ("GET /ready%00x HTTP/1.1|Host: a||", [404]),
    ("GET /ready x HTTP/1.1|Host: a||", [400]),
    ("GET /ready HTTP/1.0||", [200]),
    ("GET /ready HTTP/1.2|Host: a||", [200]),
    ("GET /ready HTTP/2.0|Host: a||", [505]),
    ("GET /ready||", [400]),
    ("|GET /ready HTTP/1.1\nHost: a\n\n", [200]),
    ("GET /ready HTTP/1.1||", [400]),
    ("POST /ready HTTP/1.1||", [400]),
    ("GET /ready HTTP/1.1|Host: a|Host: a||", [400]),
    ("GET /ready HTTP/1.1|Host: a b||", [400]),
    ("GET /ready HTTP/1.1|Host: a|Name : b||", [400]),
    ("GET /ready HTTP/1.1|Host: a|Name: b\rc||", [400]),
    ("GET /ready HTTP/1.1|Host: a|Name||", [400]),
    ("GET /ready HTTP/1.1| Host: a||", [400]),
    ("BREW /ready HTTP/1.1|Host: a||", [501]),
    ("OPTIONS * HTTP/1.1|Host: a||", [405]),
    ("GET /ready HTTP/1.1|Host: a|Content-Length: 3||abcGET /x HTTP/1.1|Host: a||", [200, 404]),
    ("GET /ready HTTP/1.1|Host: a|Transfer-Encoding: Chunked||1;x=y|a|0|T: b||GET /x HTTP/1.0||", [200, 404]),
    ("GET /ready HTTP/1.1|Host: a|Content-Length: 1|Content-Length: 2||ab", [400]),
    ("GET /ready HTTP/1.1|Host: a|Content-Length: 9999999||", [413]),
    ("GET /ready HTTP/1.1|Host: a|Content-Length: 1|Transfer-Encoding: chunked||0||", [400]),
    ("GET /ready HTTP/1.1|Host: a|Transfer-Encoding: gzip||", [400]),
    ("GET /ready HTTP/1.1|Host: a|Transfer-Encoding: gzip, chunked||0||", [501]),
    ("GET /ready HTTP/1.1|Host: a|Transfer-Encoding: chunked||x|", [400]),
]


def test_status_codes_follow_rfc_9112(nodes):
    node = nodes.start_filter()
    for request_text, expected_statuses in RFC_9112_CASES:
        with connect_admin(node) as connection:
            connection.sendall(request_text.replace("|", "\r\n").encode())
            responses, statuses = b"", []
            while len(statuses) < len(expected_statuses) and (received := connection.recv(4096)):
                responses += received
                statuses = [int(status) for status in re.findall(rb"HTTP/1.1 (\d{3})", responses)]
        assert statuses == expected_statuses, request_text


def test_slow_clients_block_neither_health_checks_nor_packets(nodes, connect_tunnel):
    node = nodes.start_filter()
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(connect_admin(node)) for _ in range(300)]
        for connection in connections[-100:]:
            connection.sendall(b"GET /status HTTP/1.1\r\nHeader: ")
        assert node.is_ready()
        assert connect_tunnel(node).exchange_packet(make_syn(nodes.SERVICES[0]))["TCP"].flags == "SA"
        # The newest slow client is still connected, so the health check did not wait for an idle timeout.
        connections[-1].sendall(b"value\r\nHost: a\r\n\r\n")
        assert connections[-1].recv(4096).startswith(b"HTTP/1.1 200")


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_node_stops_cleanly_and_restarts_on_the_same_address(nodes, signal_number):
    node = nodes.start_filter("--workers", "3")
    with connect_admin(node):
        assert node.stop(signal_number) == 0
        assert nodes.start_filter("--admin-listen", node.admin).admin == node.admin


def test_admin_address_in_use_is_an_error(nodes, keyring_path):
    admin = nodes.start_filter().admin
    result = run_syntick("filter", "--keyring", keyring_path, "--service", nodes.SERVICES[0],
                         "--tunnel-listen", "127.0.0.1:0", "--admin-listen", admin, expected_code=1)
    assert f"cannot listen on admin address {admin}: Address already in use" in result.stderr


@pytest.mark.parametrize("stream, expected", [("$(stat -Lc %d:%i /dev/stderr)", "<{priority}>"),
                                              ("1:1", r"[-\d]+T[:.\d]+Z {level}: ")], ids=["journal", "file"])
def test_log_lines_have_a_priority_only_in_the_journal(nodes, tmp_path, stream, expected):
    node = nodes.start_command(
        "sh", "-c", f'JOURNAL_STREAM={stream} exec "$@"', "sh",
        SYNTICK, "filter", "--service", nodes.SERVICES[0], "--keyring", tmp_path / "absent.toml",
        "--tunnel-listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0", wait_for_ready=False)
    wait_until(node.read_log, "a warning")
    node.stop()
    lines = node.read_log().splitlines()
    assert re.match(expected.format(priority=4, level="warning") + "not ready", lines[0])
    assert re.fullmatch(expected.format(priority=6, level="info") + "stopping", lines[-1])


def test_sighup_rereads_the_keyring(nodes, keyring_path):
    node = nodes.start_filter()
    keyring_path.unlink()

    def request_read():
        node.process.send_signal(signal.SIGHUP)
        status = node.get_status()
        # Without a signal there is one read each second.
        return status["keyring"]["read_error_count"] > status["uptime_seconds"] + 5

    wait_until(request_read, "more reads than the interval explains")
