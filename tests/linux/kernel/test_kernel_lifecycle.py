"""Attaching, killing, restarting and detaching the server disturbs no connection and no handshake."""

import concurrent.futures
import contextlib
import itertools
import signal
import subprocess
import threading
import time

import pytest
from scapy.layers.inet import TCP

from harness.clock import FakeClock
from support.fleet import wait_for_generation
from support.kernel_host import INTERFACE, SERVICE_IPV4, SERVICES, check_echo
from support.processes import SYNTICK, run_syntick
from support.tunnel import make_reply, make_syn
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root
DETACH_ARGUMENTS = ("server", "detach", "--interface", INTERFACE)


def check_completion(link, syn_ack):
    link.send_packets(make_reply(syn_ack, b"request"))
    while not (reply := link.receive_packet())[TCP].payload:
        assert not reply[TCP].flags.R
    assert bytes(reply[TCP].payload) == b"request"
    link.send_packets(make_reply(reply))


class Load:
    """Long transfers, an idle session and a stream of new connections, all of them verified."""

    def __init__(self, host):
        self._host = host
        self._is_stopping = threading.Event()
        self._progress = [0] * (2 * len(SERVICES))

    @contextlib.contextmanager
    def run(self):
        with self._host.connect() as idle_client, concurrent.futures.ThreadPoolExecutor(8) as executor:
            check_echo(idle_client)
            tasks = itertools.product((self._run_transfer, self._run_connections), SERVICES)
            self._futures = [executor.submit(task, index, service)
                             for index, (task, service) in enumerate(tasks)]
            try:
                self.wait_for_progress()
                yield self
                self.wait_for_progress()
            finally:
                self._is_stopping.set()
            for future in self._futures:
                future.result()
            check_echo(idle_client)

    def wait_for_progress(self):
        expected = [count + 20 for count in self._progress]

        def has_progressed():
            for future in self._futures:
                assert not future.done(), repr(future.exception())
            return all(count >= minimum for count, minimum in zip(self._progress, expected))

        wait_until(has_progressed, "the load to progress")

    def _run_transfer(self, index, service):
        with self._host.connect(service) as client:
            while not self._is_stopping.wait(0.001):
                check_echo(client, 50_000)
                self._progress[index] += 1

    def _run_connections(self, index, service):
        while not self._is_stopping.wait(0.001):
            with self._host.connect(service) as client:
                check_echo(client)
            self._progress[index] += 1


@contextlib.contextmanager
def start_detach(node, drain_time_s=None, wrapper=()):
    """Run `detach` in the background, and yield once Linux answers the SYNs."""
    command = [*wrapper, SYNTICK, *DETACH_ARGUMENTS,
               *(["--drain-time-s", str(drain_time_s)] if drain_time_s else [])]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until(lambda: node.get_status()["kernel"]["draining"], "the drain to start")
            yield process
        finally:
            process.kill()


@pytest.mark.slow
@pytest.mark.sanitized
def test_attach_restart_and_detach_under_load(host):
    host.start_application()
    with Load(host).run() as load:
        node = host.start_server()
        for signal_number in (signal.SIGTERM, signal.SIGKILL, signal.SIGKILL):
            load.wait_for_progress()
            assert node.get_counters()["connections_accepted"] > 0
            node.stop(signal_number)
            load.wait_for_progress()
            assert host.is_attached()
            node = host.start_server()
        node.process.send_signal(signal.SIGSTOP)
        load.wait_for_progress()
        node.process.send_signal(signal.SIGCONT)
        load.wait_for_progress()

        run_syntick(*DETACH_ARGUMENTS, "--drain-time-s", 3)
        assert node.process.wait(TIMEOUT_S) == 0
        assert not host.is_attached()
    assert "not attached" in run_syntick(*DETACH_ARGUMENTS).stdout


@pytest.mark.parametrize("service", SERVICES)
@pytest.mark.parametrize("syncookies", [1, 2], ids=["request_socket", "linux_cookie"])
def test_handshake_that_linux_answered_completes_after_attach(host, service, syncookies):
    host.server.set_sysctl("net.ipv4.tcp_syncookies", syncookies)
    host.start_application()
    link = host.open_link()
    syn_ack = link.exchange_packet(make_syn(service))
    node = host.start_server()
    check_completion(link, syn_ack)
    assert node.get_counters()["connections_accepted"] == 0


def test_handshakes_complete_while_the_process_is_down(host):
    """Neither the bare completion nor the SYN is retransmitted."""
    application = host.start_application()
    node = host.start_server()
    link = host.open_link()
    syn_ack = link.exchange_packet(make_syn(SERVICE_IPV4))
    node.stop(signal.SIGKILL)
    link.send_packets(make_reply(syn_ack), make_syn(SERVICE_IPV4, source_port=40001))
    check_completion(link, link.receive_packet())
    wait_until(lambda: sorted(port for _, port in application.peers) == [40000, 40001])


def test_service_resumes_after_the_link_was_down(host):
    host.start_application()
    node = host.start_server()
    host.server.run_ip(f"link set {INTERFACE} down", f"link set {INTERFACE} up")

    def is_answered_with_cookie():
        with host.connect() as client:
            check_echo(client)
        return node.get_counters()["packets"]["syn_answered"] > 0

    wait_until(is_answered_with_cookie, "the server to learn the new routes")


def test_interface_stays_stock_until_the_keyring_is_read(host, keyring_path, tmp_path):
    host.start_application()
    node = host.start_server(keyring=tmp_path / "late.toml", wait_for_ready=False)
    with host.connect() as client:
        check_echo(client)
    assert not node.is_ready() and not host.is_attached()
    keyring_path.rename(tmp_path / "late.toml")
    node.wait_until_ready()
    assert host.is_attached()


@pytest.mark.parametrize("service", SERVICES)
def test_cookie_completes_after_linux_answered_the_retransmitted_syn(host, service):
    host.start_application()
    node = host.start_server()
    link = host.open_link()
    cookie_syn_ack = link.exchange_packet(make_syn(service))
    with start_detach(node, 60):
        assert link.exchange_packet(make_syn(service)).seq != cookie_syn_ack.seq
        check_completion(link, cookie_syn_ack)


def test_detach_refuses_while_filter_cookies_arrive(host, nodes, connect_tunnel):
    host.start_application()
    node = host.start_server()
    link = host.open_link()
    issuer = connect_tunnel(nodes.start_filter())
    with start_detach(node, 2) as detach:
        for port in itertools.takewhile(lambda _: detach.poll() is None, itertools.count(40000)):
            check_completion(link, issuer.exchange_packet(make_syn(SERVICE_IPV4, source_port=port)))
            time.sleep(0.05)
        assert detach.returncode == 1 and "syntick remove" in detach.stderr.read()
    assert host.is_attached() and not node.get_status()["kernel"]["draining"]


@pytest.mark.slow
@pytest.mark.sanitized
def test_detach_keeps_draining_while_the_kernel_delays_the_removal(host):
    host.start_application()
    node = host.start_server()
    link = host.open_link()
    cookie_window = link.exchange_packet(make_syn(SERVICE_IPV4)).window
    # Delays each netlink request by more than the drain's lease. LeakSanitizer does not work under ptrace.
    wrapper = ("strace", "--output=/dev/null", "--inject=sendto:delay_enter=2s",
               "--env=LSAN_OPTIONS=detect_leaks=0")
    with start_detach(node, 0.5, wrapper) as detach:
        for port in itertools.takewhile(lambda _: detach.poll() is None, itertools.count(50000)):
            syn_ack = link.exchange_packet(make_syn(SERVICE_IPV4, source_port=port))
            assert syn_ack.window != cookie_window
            link.send_packets(make_reply(syn_ack, flags="R"))
            time.sleep(0.05)
        assert detach.returncode == 0


@pytest.mark.slow
def test_detach_outlasts_the_cookies_that_it_would_forget(host, tmp_path):
    """With slots of 50 s, a cookie from the first half of a slot validates for 120 to 148 s."""
    keyring_path = tmp_path / "short.toml"
    run_syntick("keys", "init", "--keyring", keyring_path, "--validity-s", 96, "--max-clock-skew-s", 1)
    clock = FakeClock(tmp_path / "clock", round(10 - time.time() % 50, 3))
    listener = host.create_listener()
    node = host.start_server(keyring=keyring_path, environment=clock.environment)
    link = host.open_link()
    syn_acks = [link.exchange_packet(make_syn(service)) for service in SERVICES]
    run_syntick(*DETACH_ARGUMENTS, timeout_s=150 + TIMEOUT_S)
    assert node.process.wait(TIMEOUT_S) == 0

    host.start_server(keyring=keyring_path, environment=clock.environment)
    link = host.open_link()
    with listener:
        for syn_ack in syn_acks:
            assert link.exchange_packet(make_reply(syn_ack))[TCP].flags.R


def test_emergency_rotation_does_not_end_the_drain(host, keyring_path):
    host.start_application()
    node = host.start_server()
    with start_detach(node) as detach:
        run_syntick("keys", "rotate", "--emergency", "--keyring", keyring_path)
        wait_for_generation(node, 2)
        time.sleep(1)
        assert detach.poll() is None and host.is_attached()


def test_killed_detach_leaves_the_server_protected(host):
    host.start_application()
    node = host.start_server()
    with start_detach(node, 60):
        pass
    wait_until(lambda: not node.get_status()["kernel"]["draining"])
    with host.connect() as client:
        check_echo(client)
    assert node.get_counters()["packets"]["syn_answered"] == 1


@pytest.mark.parametrize("arguments", [["--drain-time-s", 0.5], ["--force"]], ids=["drain", "force"])
def test_detach_needs_no_process(host, arguments):
    host.start_application()
    host.start_server().stop()
    assert host.is_attached()
    run_syntick(*DETACH_ARGUMENTS, *arguments)
    assert not host.is_attached()
    with host.connect() as client:
        check_echo(client)
