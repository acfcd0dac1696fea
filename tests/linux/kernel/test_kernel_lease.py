"""What a server does once its process has been absent for a whole key lease."""

import os
import shutil
import signal
import time

import pytest

from cookie_reference.packets import encode_packet
from harness.clock import FakeClock
from harness.host import REPOSITORY_ROOT
from harness.inventory import write_inventory
from support.fleet import STEPS, wait_for_generation
from support.kernel_host import GREETING, SERVICES, check_echo, receive_exactly
from support.linux_clients import has_cookie
from support.processes import SYNTICK, run_command, run_syntick
from support.routed_host import STATEFUL_FIREWALL, get_network_statistics, load_ruleset
from support.waiting import wait_until
from test_kernel_keys import CompletionSender, check_verdict, get_unix_time_ms, read_key, read_key_tables

pytestmark = pytest.mark.root

VALIDITY_S = 3  # and so the length of the lease
SKEW_S = 60  # makes the slots so long that no cookie expires during a test
slow = pytest.mark.slow


@pytest.fixture
def keyring_path(tmp_path):
    path = tmp_path / "keyring.toml"
    run_syntick("keys", "init", "--keyring", path, "--validity-s", VALIDITY_S, "--max-clock-skew-s", SKEW_S)
    run_syntick("keys", "stage", "--keyring", path)
    return path


def stop_process(host, node, signal_number=signal.SIGKILL):
    if signal_number == signal.SIGKILL:
        node.stop(signal_number)
    else:
        node.process.send_signal(signal_number)
        host.callback(node.process.send_signal, signal.SIGCONT)
        os.waitpid(node.process.pid, os.WUNTRACED)


def wait_for_lease_end():
    time.sleep(VALIDITY_S + 0.05)


def check_lease_has_ended(host, sender, completions):
    """Linux answers SYNs, and `completions` open nothing."""
    sender.link.send_packets(*map(encode_packet, completions))
    clients = [host.enter_context(host.connect(service)) for service in SERVICES]
    assert not any(map(has_cookie, clients))
    ports, client_ports = set(), {client.getsockname()[1] for client in clients}
    wait_until(lambda: sender.accept_connections(ports) >= client_ports, "Linux's handshakes")
    assert ports == client_ports


def install_keyring(source_path, text):
    run_command(REPOSITORY_ROOT / "packaging/examples/routing/install-keyring", source_path, input=text,
                env=os.environ | {"PATH": f"{SYNTICK.parent}:{os.environ['PATH']}"})


@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("application, signal_number, has_firewall", [
    ("echo", signal.SIGKILL, False), ("greeting", signal.SIGKILL, True),
    pytest.param("echo", signal.SIGSTOP, True, marks=slow),
    pytest.param("greeting", signal.SIGSTOP, False, marks=slow)])
def test_filter_client_waits_for_the_restart(testbed, application, signal_number, has_firewall):
    if has_firewall:
        load_ruleset(testbed.server, STATEFUL_FIREWALL)
    peers = testbed.start_application(application).peers
    testbed.start_syntick()
    stop_process(testbed, testbed.node, signal_number)
    wait_for_lease_end()
    clients = [testbed.connect(service) for service in SERVICES]
    assert all(map(has_cookie, clients))
    for client in clients if application == "echo" else []:
        client.sendall(GREETING)
    time.sleep(1)  # for retransmissions, which draw the reset of a lost session
    assert not peers

    if signal_number == signal.SIGSTOP:
        testbed.node.process.send_signal(signal.SIGCONT)
    else:
        testbed.start_server()
    assert [receive_exactly(client, len(GREETING)) for client in clients] == [GREETING] * len(clients)
    assert len(peers) == len(clients)


@pytest.mark.guest
@pytest.mark.parametrize("has_linux_cookies", [False, True])
def test_linux_serves_clients_after_the_lease(host, has_linux_cookies):
    host.server.set_sysctl("net.ipv4.tcp_syncookies", 2 if has_linux_cookies else 1)
    host.start_application()
    node = host.start_server()
    sessions = [host.connect(service) for service in SERVICES]
    node.stop(signal.SIGKILL)
    wait_for_lease_end()
    clients = [host.connect(service) for service in SERVICES]
    assert not any(map(has_cookie, clients))
    for client in clients + sessions:
        check_echo(client)
    assert (get_network_statistics(host.server)["TcpExtSyncookiesRecv"] >= len(clients)) == has_linux_cookies


@pytest.mark.parametrize("fault", ["killed", "paused", "restarted_without_source",
                                   pytest.param("ahead_of_fleet", marks=slow)])
def test_revoked_key_ends_with_the_lease(host, keyring_path, fault):
    sender, revoked_key = CompletionSender(host), read_key(keyring_path)
    next_path = shutil.copy(keyring_path, keyring_path.with_name("next.toml"))
    run_syntick("keys", "rotate", "--emergency", "--keyring", next_path)
    if fault == "ahead_of_fleet":
        for arguments in (["rotate", "--emergency"], ["stage"]):
            run_syntick("keys", *arguments, "--keyring", keyring_path)
        revoked_key = read_key(keyring_path)
    node = host.start_server()
    stop_process(host, node, signal.SIGSTOP if fault == "paused" else signal.SIGKILL)
    keyring_path.unlink()
    if fault == "restarted_without_source":
        node = host.start_server(wait_for_ready=False)
    wait_for_lease_end()
    completions = sender.make_completions(revoked_key, get_unix_time_ms())
    check_lease_has_ended(host, sender, completions)

    install_keyring(keyring_path, next_path.read_text())
    if fault in ("killed", "ahead_of_fleet"):
        node = host.start_server()
    node.process.send_signal(signal.SIGCONT)
    wait_for_generation(node, 3)
    check_verdict(sender, completions, keyring_path, is_accepted=False)


@pytest.mark.parametrize("step_count", [1, 2, pytest.param(3, marks=slow)])
def test_dead_server_refuses_the_old_key_from_its_expiry(host, keyring_path, tmp_path, step_count):
    """The steps follow at once, and the server's clock is the whole skew ahead: the earliest expiry."""
    old_key, sender = read_key(keyring_path), CompletionSender(host)
    environment = FakeClock(tmp_path / "clock", SKEW_S).environment
    for step in STEPS[1:step_count]:
        run_syntick("keys", step, "--keyring", keyring_path)
    host.start_server(environment=environment).stop(signal.SIGKILL)
    for step in STEPS[step_count:3]:
        run_syntick("keys", step, "--keyring", keyring_path)
    expiry_ms = read_key_tables(keyring_path)["previous"]["expiry_unix_time_ms"]
    time.sleep(max(expiry_ms - get_unix_time_ms(SKEW_S - 0.05), 0) / 1000)
    completions = sender.make_completions(old_key, get_unix_time_ms(SKEW_S))
    sender.link.send_packets(*map(encode_packet, completions))
    host.start_server(environment=environment)
    check_verdict(sender, completions, keyring_path, is_accepted=False, offset_s=SKEW_S)


@pytest.mark.parametrize("step_count", [1, pytest.param(2, marks=slow), pytest.param(3, marks=slow)])
def test_dead_server_accepts_both_keys_of_a_rotation_within_its_lease(host, tmp_path, step_count):
    keyring_path = tmp_path / "default.toml"
    run_syntick("keys", "init", "--keyring", keyring_path)
    old_key, sender = read_key(keyring_path), CompletionSender(host)
    for step in STEPS[:step_count]:
        run_syntick("keys", step, "--keyring", keyring_path)
    host.start_server(keyring=keyring_path).stop(signal.SIGKILL)
    for step in STEPS[step_count:3]:
        run_syntick("keys", step, "--keyring", keyring_path)
    completions = sender.make_completions(old_key, get_unix_time_ms())
    check_verdict(sender, completions, keyring_path, is_accepted=True)


def test_server_that_died_before_the_rotation_refuses_the_old_key_from_its_expiry(host, tmp_path):
    keyring_path = tmp_path / "stable.toml"
    run_syntick("keys", "init", "--keyring", keyring_path, "--validity-s", VALIDITY_S,
                "--max-clock-skew-s", 1)
    old_key, sender = read_key(keyring_path), CompletionSender(host)
    host.start_server(keyring=keyring_path).stop(signal.SIGKILL)
    for step in STEPS[:3]:
        run_syntick("keys", step, "--keyring", keyring_path)
    expiry_ms = read_key_tables(keyring_path)["previous"]["expiry_unix_time_ms"]
    time.sleep(max(expiry_ms - get_unix_time_ms(), 0) / 1000)
    check_lease_has_ended(host, sender, sender.make_completions(old_key, get_unix_time_ms()))


@slow
def test_cookies_of_a_stalled_rotation_are_served_after_the_restart(host, tmp_path):
    keyring_path = tmp_path / "short.toml"
    run_syntick("keys", "init", "--keyring", keyring_path, "--validity-s", 6, "--max-clock-skew-s", 1)
    old_key, sender = read_key(keyring_path), CompletionSender(host)
    for step in ("stage", "activate"):
        run_syntick("keys", step, "--keyring", keyring_path)
    host.start_server(keyring=keyring_path).stop(signal.SIGKILL)
    time.sleep(old_key.validity_s + 0.05)
    # Ahead by the skew, which leaves the restart more time.
    completions = sender.make_completions(old_key, get_unix_time_ms(old_key.max_clock_skew_s))
    check_lease_has_ended(host, sender, completions)
    host.start_server(keyring=keyring_path)
    ports = set()
    wait_until(lambda: sender.accept_connections(ports) == {entry.source_port for entry in completions},
               "the deferred completions to open")


@slow
def test_emergency_rotation_succeeds_once_the_stopped_nodes_have_no_lease(host, nodes, tmp_path):
    """Takes a minute, the default lease."""
    keyring_path = tmp_path / "default.toml"
    run_syntick("keys", "init", "--keyring", keyring_path)
    old_key, sender = read_key(keyring_path), CompletionSender(host)
    fleet = {"server": host.start_server(keyring=shutil.copy(keyring_path, tmp_path / "source.toml")),
             "paused": nodes.start_filter(keyring=keyring_path),
             "running": nodes.start_filter(keyring=keyring_path)}
    write_inventory(tmp_path / "inventory.toml",
                    [{"name": name, "role": "server" if name == "server" else "filter", "admin": node.admin}
                     for name, node in fleet.items()])
    stop_process(host, fleet["paused"], signal.SIGSTOP)
    stop_process(host, fleet["server"])
    assert has_cookie(host.connect())
    wait_until(lambda: sender.accept_connections(set()), "the connection")
    result = run_syntick("keys", "rotate", "--emergency", "--keyring", keyring_path,
                         "--inventory", tmp_path / "inventory.toml", timeout_s=120)
    assert "confirmed: generation 2 on 1 nodes" in result.stdout
    assert all(f"{name} has been stopped for 60 s" in result.stderr for name in ("server", "paused"))
    check_lease_has_ended(host, sender, sender.make_completions(old_key, get_unix_time_ms()))


def test_key_lease_s_of_an_earlier_release_is_ignored(host, tmp_path):
    config_path = tmp_path / "server.toml"
    config_path.write_text("key_lease_s = 960\n")
    sender, node = CompletionSender(host), host.start_server("--config", config_path)
    assert "ignoring key_lease_s" in node.read_log()
    node.stop()
    wait_for_lease_end()
    check_lease_has_ended(host, sender, [])
