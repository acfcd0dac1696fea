"""No connection fails while the server's process is absent, with or without a flood."""

import pathlib
import re
import signal
import subprocess
import time

import pytest

from support.client_rate import select_client_rate
from support.kernel_host import SERVICES, Application, check_echo, receive_exactly
from support.linux_clients import ClientStream, close_silently, run_clients
from support.processes import run_command, run_syntick
from support.routed_host import get_network_statistics, with_syntick
from support.slots import get_remaining_slot_s
from support.waiting import wait_until

pytestmark = pytest.mark.root

OUTAGE_S = 7
SLOT_LENGTH_S = 32
CAP_SYS_ADMIN = 21


@pytest.fixture
def keyring_path(tmp_path):
    """The shortest validity that has the whole lease, with slots of SLOT_LENGTH_S."""
    path = tmp_path / "keyring.toml"
    run_syntick("keys", "init", "--keyring", path, "--validity-s", 60, "--max-clock-skew-s", 1)
    return path


def wait_for_cookies(testbed):
    wait_until(lambda: all(map(testbed.request_echo, SERVICES)), "cookies in both address families")


def kill_process(testbed):
    testbed.node.stop(signal.SIGKILL)
    time.sleep(OUTAGE_S)


def pause_process(testbed):
    testbed.node.process.send_signal(signal.SIGSTOP)
    time.sleep(OUTAGE_S)


def crash_repeatedly(testbed):
    """Kill each new process at a later point of its start."""
    testbed.node.stop(signal.SIGKILL)
    start_time = time.monotonic()
    testbed.start_server().stop(signal.SIGKILL)
    start_duration_s = time.monotonic() - start_time
    for step in range(1, 13):
        with subprocess.Popen(testbed.get_server_command(), stdout=subprocess.DEVNULL) as process:
            time.sleep(start_duration_s * step / 10)
            process.kill()


def refuse_configurations(testbed):
    testbed.node.stop()
    run_command(*testbed.get_server_command("--no-such-flag"), expected_code=2)
    run_command(*testbed.get_server_command(services=["192.0.2.1"]), expected_code=2)
    missing_path = testbed.keyring_path.with_name("missing.toml")
    run_command(*testbed.get_server_command("--config", missing_path), expected_code=2)
    testbed.node = testbed.start_server(keyring=missing_path, wait_for_ready=False)
    time.sleep(OUTAGE_S)


@with_syntick
@pytest.mark.parametrize("start_outage", [kill_process, *(
    pytest.param(function, marks=pytest.mark.slow)
    for function in (pause_process, crash_repeatedly, refuse_configurations))])
def test_no_connection_fails_during_an_outage_under_a_flood(testbed, start_outage):
    testbed.start_application(backlog=256)
    testbed.start_syntick()
    sessions = [testbed.connect(service) for service in SERVICES]
    with testbed.run_flood(1000), ClientStream(testbed.request_echo, 50) as clients:
        wait_for_cookies(testbed)
        # The outage then needs keys that were in the future when it began.
        time.sleep((get_remaining_slot_s(SLOT_LENGTH_S) - OUTAGE_S / 2) % SLOT_LENGTH_S)
        start_outage(testbed)
        clients.wait_for_new_clients()
        wait_for_cookies(testbed)
        if testbed.node.process.poll() is None:
            testbed.node.stop()
        testbed.start_server()
        clients.wait_for_new_clients()
    for session in sessions:
        check_echo(session)
    assert get_network_statistics(testbed.server)["TcpExtSyncookiesSent"] == 0


@pytest.mark.guest
@with_syntick
@pytest.mark.slow
def test_restarts_under_load_do_not_overflow_a_small_backlog(testbed):
    """Each outage lasts for six times the backlog in clients, at a rate that stock Linux can serve here."""
    testbed.start_application(backlog=32)
    rate = select_client_rate(testbed, 500)
    testbed.start_syntick()
    with ClientStream(testbed.request_echo, rate) as clients:
        for signal_number in (signal.SIGTERM, signal.SIGKILL):
            clients.wait_for_new_clients()
            testbed.node.stop(signal_number)
            for _ in range(4):  # each wait has its own timeout
                clients.wait_for_new_clients(50)
            testbed.node = testbed.start_server()
        clients.wait_for_new_clients()


def test_forgotten_connections_are_cleared_without_the_process(testbed):
    """The server has forgotten one group's sessions, and the other group has forgotten its own."""
    def continue_session(service, port):
        if port // 2 % 2:
            testbed.request_echo(service, port)
        else:
            with pytest.raises(ConnectionResetError):
                check_echo(clients[port])

    listener = testbed.create_listener()
    testbed.start_syntick()
    clients = {client.getsockname()[1]: client for client in run_clients(testbed.connect)}
    connections = {peer[1]: connection for connection, peer in (listener.accept() for _ in clients)}
    for port, client in clients.items():
        connections[port].sendall(b"state")
        assert receive_exactly(client, 5) == b"state"
    time.sleep(0.5)  # for the delayed ACKs
    for port in clients:
        close_silently((clients if port // 2 % 2 else connections)[port])
    if testbed.node:
        testbed.node.stop(signal.SIGKILL)
    Application(listener, "echo")
    run_clients(continue_session)


def get_capability_sets(process):
    """The permitted and effective sets of every thread."""
    return [int(mask, 16) for path in pathlib.Path(f"/proc/{process.pid}/task").glob("*/status")
            for mask in re.findall(r"^Cap(?:Prm|Eff):\s*(\w+)", path.read_text(), re.MULTILINE)]


@pytest.mark.parametrize("mode", ["always"])
def test_no_thread_keeps_cap_sys_admin(testbed, keyring_path):
    """At a first start whose keyring comes late, and at a restart."""
    testbed.start_application()
    late_path = keyring_path.with_name("late.toml")
    for _ in range(2):
        node = testbed.start_server(keyring=late_path, wait_for_ready=False)
        late_path.write_bytes(keyring_path.read_bytes())
        node.wait_until_ready()
        testbed.check_issuer(run_clients(testbed.request_echo))
        capability_sets = get_capability_sets(node.process)
        assert capability_sets and not any(mask >> CAP_SYS_ADMIN & 1 for mask in capability_sets)
        node.stop()
