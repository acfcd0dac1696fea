"""File and HTTPS keyring sources. The HTTPS server is Debian's nginx."""

import contextlib
import hmac
import os
import re
import shutil
import signal
import socket
import subprocess
import tomllib

import pytest
from scapy.layers.inet import TCP

from harness.namespace import Namespace
from harness.processes import Process
from support.fleet import wait_for_generation
from support.processes import SYNTICK, Node, NodeLauncher, run_command, run_syntick
from support.tunnel import make_syn
from support.waiting import wait_until

TOKEN = "test-token-5f1c9a"
NGINX_CONFIGURATION = """
daemon off;
master_process off;
pid nginx.pid;
events {{}}
http {{
  access_log off;
  client_body_temp_path temporary; proxy_temp_path temporary; fastcgi_temp_path temporary;
  uwsgi_temp_path temporary; scgi_temp_path temporary;
  server {{
    listen 127.0.0.1:{port} ssl reuseport;
    ssl_certificate server.pem;
    ssl_certificate_key server.key;
    ssl_client_certificate client.pem;
    ssl_verify_client optional;
    location = /certificate {{
      if ($ssl_client_verify != SUCCESS) {{ return 403; }}
      alias {keyring_path};
    }}
    location = /token {{
      if ($http_authorization != "Bearer {token}") {{ return 401; }}
      alias {keyring_path};
    }}
    location = /redirect {{ return 302 /certificate; }}
  }}
}}
"""


class HttpsServer:
    """Serves `keyring_path`. The self-signed certificates are "server", "client" and "untrusted"."""

    def __init__(self, directory, keyring_path):
        self.directory = directory
        self._process = None
        # Holds the port while nginx is down.
        self.reservation = socket.socket()
        self.reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        self.reservation.bind(("127.0.0.1", 0))
        self.port = self.reservation.getsockname()[1]
        for name in ("server", "client", "untrusted"):
            run_command("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", f"/CN={name}",
                        "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", directory / f"{name}.key",
                        "-out", directory / f"{name}.pem")
        (directory / "nginx.conf").write_text(
            NGINX_CONFIGURATION.format(port=self.port, keyring_path=keyring_path, token=TOKEN))

    def start(self):
        self._process = subprocess.Popen(["/usr/sbin/nginx", "-p", self.directory, "-c", "nginx.conf",
                                          "-e", "stderr"])
        wait_until((self.directory / "nginx.pid").exists, "nginx to listen")

    def stop(self):
        self._process.terminate()
        self._process.wait()

    def start_node(self, nodes, path, ca="server", certificate=None, token=None, host="127.0.0.1", **options):
        flags = ["--keyring-ca", self.directory / f"{ca}.pem"]
        if certificate:
            flags += ["--keyring-certificate", self.directory / f"{certificate}.pem",
                      "--keyring-private-key", self.directory / f"{certificate}.key"]
        if token:
            (self.directory / "token").write_text(token + "\r\n")
            flags += ["--keyring-token-file", self.directory / "token"]
        return nodes.start_filter(*flags, keyring=f"https://{host}:{self.port}{path}", **options)


@pytest.fixture
def https_server(tmp_path, keyring_path):
    server = HttpsServer(tmp_path, keyring_path)
    with server.reservation:
        server.start()
        yield server
        server.stop()


def wait_for_read_error(node, text):
    wait_until(lambda: text in node.get_status()["keyring"]["read_error"], f'the read error "{text}"')


def is_syn_answered(client):
    return client.exchange_packet(make_syn(NodeLauncher.SERVICES[0]))[TCP].flags == "SA"


@pytest.mark.parametrize("path, credential", [("/certificate", {"certificate": "client"}),
                                              ("/token", {"token": TOKEN})])
def test_node_follows_an_https_source(nodes, https_server, keyring_path, path, credential):
    node = https_server.start_node(nodes, path, **credential)
    run_syntick("keys", "stage", "--keyring", keyring_path)
    wait_for_generation(node, 2)
    assert TOKEN not in node.read_log() + node.request_path("/status").body


@pytest.mark.parametrize("path, options, error", [
    ("/certificate", {"certificate": "untrusted"}, "HTTP status 400"),
    ("/certificate", {"token": TOKEN}, "HTTP status 403"),
    ("/certificate", {"certificate": "client", "ca": "untrusted"}, "SSL certificate problem"),
    ("/certificate", {"certificate": "client", "host": "localhost"}, "target host name"),
    ("/certificate", {"certificate": "missing"}, "missing.pem: No such file or directory"),
    ("/redirect", {"certificate": "client"}, "HTTP status 302"),
])
def test_both_sides_must_authenticate(nodes, https_server, path, options, error):
    node = https_server.start_node(nodes, path, wait_for_ready=False, **options)
    wait_for_read_error(node, error)
    assert not node.is_ready()


def test_renewed_token_is_used_without_a_restart(nodes, https_server):
    node = https_server.start_node(nodes, "/token", token="expired", wait_for_ready=False)
    wait_for_read_error(node, "HTTP status 401")
    (https_server.directory / "token").write_text(TOKEN)
    node.wait_until_ready()


def test_connection_of_a_failed_read_is_not_used_again(nodes, https_server, keyring_path):
    """nginx keeps a connection after status 404."""
    def list_client_ports():
        address = f"127.0.0.1:{https_server.port}"
        output = run_command("ss", "-Htn", "state", "established", "dst", address).stdout
        return {line.split()[2] for line in output.splitlines()}

    node = https_server.start_node(nodes, "/token", token=TOKEN)
    first_ports = list_client_ports()
    assert first_ports
    moved_path = keyring_path.rename(keyring_path.with_name("moved.toml"))
    wait_for_read_error(node, "HTTP status 404")
    moved_path.rename(keyring_path)
    wait_until(lambda: not node.get_status()["keyring"]["read_error"], "a successful read")
    assert list_client_ports() & first_ports == set()


@pytest.mark.slow
def test_blocked_read_is_reported_and_does_not_delay_the_exit(nodes, https_server):
    """Opening a FIFO blocks, as any file on a stalled file system does."""
    os.mkfifo(https_server.directory / "blocked.pem")
    node = https_server.start_node(nodes, "/token", ca="blocked", token=TOKEN, wait_for_ready=False)
    wait_for_read_error(node, "the read is blocked")
    assert node.stop() == 0


def test_blocked_log_stops_neither_the_reads_nor_the_exit(keyring_path):
    read_end, write_end = os.pipe()
    command = [SYNTICK, "filter", "--keyring", keyring_path, "--service", NodeLauncher.SERVICES[0],
               "--tunnel-listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0"]
    node = Node(Process(command, stdout=subprocess.PIPE, stderr=write_end))
    with contextlib.ExitStack() as stack:
        for descriptor in (read_end, write_end):
            stack.callback(os.close, descriptor)
        stack.callback(node.process.stop, signal.SIGKILL)
        node.wait_until_listening()
        node.wait_until_ready()
        # Another open file, so that the node's stays blocking.
        with open(os.open(f"/proc/self/fd/{write_end}", os.O_WRONLY | os.O_NONBLOCK), "wb", 0) as pipe:
            while pipe.write(b"x"):
                pass
        for generation in (2, 3, 4):
            run_syntick("keys", "rotate", "--emergency", "--keyring", keyring_path)
            wait_for_generation(node, generation)
        assert node.stop() == 0


def test_source_outage_stops_only_a_starting_node(nodes, https_server, keyring_path, connect_tunnel):
    running = https_server.start_node(nodes, "/token", token=TOKEN)
    https_server.stop()
    run_syntick("keys", "stage", "--keyring", keyring_path)
    starting = https_server.start_node(nodes, "/token", token=TOKEN, wait_for_ready=False)
    for node in (running, starting):
        wait_for_read_error(node, "cannot connect")
    assert running.is_ready() and is_syn_answered(connect_tunnel(running))
    assert not starting.is_ready() and not is_syn_answered(connect_tunnel(starting))

    https_server.start()
    for node in (running, starting):
        wait_for_generation(node, 2)
        assert is_syn_answered(connect_tunnel(node))


def test_running_node_survives_bad_files(nodes, keyring_path, tmp_path, connect_tunnel):
    first_generation = keyring_path.read_text()
    run_syntick("keys", "stage", "--keyring", keyring_path)
    source_path = shutil.copy(keyring_path, tmp_path / "source.toml")
    node = nodes.start_filter(keyring=source_path)
    for text, error in [(first_generation, "lower than this node's"),
                        ("a = " + "[" * 10_000, "nested deeper"),
                        ("#" * 10**6, "larger than")]:
        source_path.write_text(text)
        wait_for_read_error(node, error)
        assert node.get_status()["keyring"]["generation"] == 2 and is_syn_answered(connect_tunnel(node))
    shutil.copy(keyring_path, source_path)
    wait_until(lambda: not node.get_status()["keyring"]["read_error"], "a successful read")


@pytest.mark.parametrize("source, message", [("http://127.0.0.1/keyring", "https:// URL"),
                                             ("https://127.0.0.1/keyring", "needs --keyring-certificate"),
                                             ("https://user:password@127.0.0.1/", "no user name")])
def test_unsafe_source_is_refused(source, message):
    result = run_command(SYNTICK, "filter", "--keyring", source, "--service", NodeLauncher.SERVICES[0],
                         "--tunnel-listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0", expected_code=2)
    assert message in result.stderr and "password" not in result.stderr


def test_fingerprint_and_status_mac_match_the_documentation(nodes, keyring_path):
    secret = bytes.fromhex(tomllib.loads(keyring_path.read_text())["key"][0]["secret"])

    def derive_bytes(purpose):
        info = f"syntick v1 mss=1460 window=16384 window_scale=7 validity_s=120 max_clock_skew_s=5 {purpose}"
        return hmac.digest(hmac.digest(bytes(32), secret, "sha256"), info.encode() + b"\x01", "sha256")

    node = nodes.start_filter()
    response = node.request_path("/status?nonce=c0ffee")
    mac = hmac.digest(derive_bytes("status"), f"6\nc0ffee\n{node.admin}\n{response.body}".encode(), "sha256")
    assert response.headers["Syntick-Status-Mac"] == f"{derive_bytes('fingerprint')[:8].hex()}={mac.hex()}"


@pytest.mark.parametrize("mode, verb", [(0o666, "replace"), (0o644, "access"), (0o640, None)])
def test_exposed_keyring_draws_one_warning(nodes, keyring_path, mode, verb):
    keyring_path.chmod(mode)
    node = nodes.start_filter()
    logs = [run_syntick(*command, keyring_path).stderr
            for command in (["check"], ["keys", "show", "--keyring"])]
    keyring_path.write_text(keyring_path.read_text().replace("generation = 1", "generation = 2"))
    wait_for_generation(node, 2)
    for log in [*logs, node.read_log()]:
        assert re.findall(r"other users can (\w+) the secrets", log) == [verb] * bool(verb)


@pytest.mark.parametrize("damage", ["none", "unterminated", "bare", "token", "short_token"])
def test_secret_in_the_wrong_file_is_not_printed(keyring_path, tmp_path, damage):
    text = keyring_path.read_text()
    secret = TOKEN if damage == "short_token" else tomllib.loads(text)["key"][0]["secret"]
    path = tmp_path / "other"
    path.write_text({"none": text, "unterminated": text.rstrip()[:-1],
                     "bare": text.replace(f'"{secret}"', secret)}.get(damage, secret + "\n"))
    for arguments in (["check", "--role", "server"], ["check", "--role", "inventory"],
                      ["filter", "--keyring", keyring_path, "--service", NodeLauncher.SERVICES[0],
                       "--tunnel-listen", "127.0.0.1:0", "--proven-sources"]):
        result = run_syntick(*arguments, path, expected_code=2)
        assert str(path) in result.stderr and secret[:16] not in result.stderr + result.stdout


def test_exposed_token_draws_a_warning(nodes, https_server):
    node = https_server.start_node(nodes, "/token", token=TOKEN)
    (https_server.directory / "token").chmod(0o606)
    wait_until(lambda: "token (mode 0606)" in node.read_log(), "the warning")


@pytest.mark.root
@pytest.mark.parametrize("old_mode, new_mode", [(0o640, 0o640), (0o600, 0o600), (0o666, 0o660)])
def test_rewrite_keeps_the_access_of_owner_and_group_only(keyring_path, old_mode, new_mode):
    os.chown(keyring_path, 1234, 5678)
    keyring_path.chmod(old_mode)
    run_syntick("keys", "stage", "--keyring", keyring_path)
    status, lock_status = keyring_path.stat(), os.stat(f"{keyring_path}.lock")
    assert (status.st_uid, status.st_gid, status.st_mode & 0o777) == (1234, 5678, new_mode)
    assert (lock_status.st_uid, lock_status.st_mode & 0o606) == (1234, 0o600)


@pytest.mark.root
def test_silent_name_server_delays_neither_the_timeout_nor_the_exit(nodes, tmp_path):
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.1\noptions timeout:30 attempts:5\n")
    (tmp_path / "token").write_text(TOKEN)
    with Namespace() as namespace, namespace.create_socket(socket.AF_INET, socket.SOCK_DGRAM) as name_server:
        name_server.bind(("127.0.0.1", 53))
        script = f'mount --bind {tmp_path}/resolv.conf /etc/resolv.conf && exec "$@"'
        node = nodes.start_command(*namespace.wrap_command(
            "unshare", "--mount", "sh", "-c", script, "sh", SYNTICK, "filter",
            "--service", NodeLauncher.SERVICES[0], "--tunnel-listen", "127.0.0.1:0",
            "--keyring", "https://keyring.test/", "--keyring-token-file", tmp_path / "token"
        ), wait_for_ready=False)
        wait_until(lambda: "request timed out" in node.read_log(), "the timeout")
        assert node.stop() == 0


def find_in_memory(process_id, patterns):
    """Return those of `patterns` that the process's writable memory holds."""
    found = set()
    with open(f"/proc/{process_id}/maps") as maps, open(f"/proc/{process_id}/mem", "rb", 0) as memory:
        for address_range, permissions, *_ in map(str.split, maps.readlines()):
            start, end = (int(address, 16) for address in address_range.split("-"))
            with contextlib.suppress(OSError):  # it has been unmapped
                content = os.pread(memory.fileno(), end - start, start) if permissions == "rw-p" else b""
                found |= {pattern for pattern in patterns if pattern in content}
    return found


# A sanitizer's allocator keeps freed blocks, and its shadow memory is too large to search.
if not os.environ.get("SYNTICK_SANITIZERS"):
    @pytest.mark.root
    @pytest.mark.parametrize("is_https", [False, True], ids=["file", "https"])
    def test_replaced_secret_leaves_no_trace_in_memory(nodes, https_server, keyring_path, is_https):
        text = tomllib.loads(keyring_path.read_text())["key"][0]["secret"]
        secret = bytes.fromhex(text)
        patterns = {secret[:16], secret[16:], text[:32].encode(), text[32:].encode()}
        node = https_server.start_node(nodes, "/token", token=TOKEN) if is_https else nodes.start_filter()
        assert secret[:16] in find_in_memory(node.process.pid, patterns)
        run_syntick("keys", "rotate", "--emergency", "--keyring", keyring_path)
        wait_for_generation(node, 2)
        assert find_in_memory(node.process.pid, patterns) == set()
