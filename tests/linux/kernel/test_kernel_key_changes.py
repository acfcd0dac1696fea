"""A client whose handshake overlaps a change of the server's keys is served or reset."""

import contextlib
import select
import shutil
import signal
import socket
import time
import tomllib

import pytest

from support.admission_suite import GREETING
from support.fleet import wait_for_generation
from support.kernel_host import SERVICE_IPV4, SERVICES, Application, receive_exactly
from support.linux_clients import close_silently, run_clients
from support.packet_relay import DROP
from support.processes import run_syntick
from support.routed_host import STATEFUL_FIREWALL, load_ruleset
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.parametrize("mode", ["auto"])]

# Conntrack then picks up no connection in mid-stream.
STRICT_TRACKING = ("net.netfilter.nf_conntrack_tcp_loose", 0)


def create_next_keyring(keyring_path, *flags):
    """As after an emergency rotation."""
    path = keyring_path.with_name("next.toml")
    fleet_id = tomllib.loads(keyring_path.read_text())["fleet_id"]
    run_syntick("keys", "init", "--keyring", path, "--fleet-id", fleet_id, "--generation", 2, *flags)
    return path


def install_keyring(source_path, path):
    shutil.copy(source_path, path.with_suffix(".new")).replace(path)


def receive_greetings(clients):
    for client in clients:
        assert receive_exactly(client, len(GREETING)) == GREETING


@pytest.mark.parametrize("old_state", ["time_wait", "abandoned"])
def test_reused_tuple_waits_for_a_late_key(relayed_testbed, keyring_path, old_state):
    testbed, next_path = relayed_testbed, create_next_keyring(keyring_path)
    listener = testbed.create_listener()
    testbed.start_syntick()
    testbed.start_filter(keyring=next_path)
    old_clients = run_clients(testbed.connect)
    old_connections = [testbed.enter_context(listener.accept()[0]) for _ in old_clients]
    if old_state == "time_wait":
        for connection in old_connections:
            connection.close()
        for client in old_clients:
            assert client.recv(1) == b""
            client.shutdown(socket.SHUT_WR)
    time.sleep(2)  # a server that has just answered a SYN expects no other issuer
    for client in old_clients:
        close_silently(client)

    Application(listener, "greeting")
    testbed.insert_filter()
    # Linux would answer the old socket's ACK with a copy of its completion.
    testbed.relay.rule = lambda segment: DROP if segment.is_bare_ack and not segment.is_to_server else 0
    clients = run_clients(testbed.connect)
    time.sleep(0.2)
    install_keyring(next_path, keyring_path)
    if old_state == "abandoned":  # the clients must answer a challenge once their held completions are valid
        wait_until(lambda: testbed.node.get_counters()["admission_decisions"]["probe_started"]
                   >= len(clients), "a probe for each client")
        testbed.relay.rule = lambda segment: 0
    receive_greetings(clients)


@pytest.mark.parametrize("restart", [None, "after_rotation", "across_rotation"])
def test_client_with_a_revoked_cookie_is_reset_behind_a_stateful_firewall(testbed, keyring_path, restart):
    load_ruleset(testbed.server, STATEFUL_FIREWALL)
    testbed.server.set_sysctl(*STRICT_TRACKING)
    application = testbed.start_application("greeting")
    testbed.start_syntick()
    testbed.start_filter(keyring=shutil.copy(keyring_path, keyring_path.with_name("old.toml")))
    testbed.insert_filter()
    if restart == "across_rotation":
        testbed.node.stop(signal.SIGKILL)
    install_keyring(create_next_keyring(keyring_path), keyring_path)
    if restart == "across_rotation":
        testbed.start_syntick()
    wait_for_generation(testbed.node, 2)
    time.sleep(0.5)  # the process renews the program's keys
    if restart == "after_rotation":
        testbed.node.stop(signal.SIGKILL)
        testbed.start_syntick()
    for client in run_clients(testbed.connect):
        with pytest.raises(ConnectionResetError):
            client.recv(1)
    assert not application.peers


@pytest.mark.slow
@pytest.mark.parametrize("has_strict_tracking", [False, True])
def test_revoked_cookie_is_reset_by_a_server_that_never_had_its_key(testbed, keyring_path,
                                                                    has_strict_tracking):
    """As after a boot that follows an emergency rotation. A strict firewall drops the request instead."""
    old_path = shutil.copy(keyring_path, keyring_path.with_name("old.toml"))
    install_keyring(create_next_keyring(keyring_path), keyring_path)
    load_ruleset(testbed.server, STATEFUL_FIREWALL)
    if has_strict_tracking:
        testbed.server.set_sysctl(*STRICT_TRACKING)
    testbed.create_listener()
    testbed.start_syntick()
    testbed.start_filter(keyring=old_path)
    testbed.insert_filter()
    client = testbed.connect(SERVICE_IPV4)
    with pytest.raises(TimeoutError if has_strict_tracking else ConnectionResetError):
        client.sendall(b"request")
        wait_until(lambda: testbed.node.get_counters()["admission_decisions"]["dead_session"], "the decision")
        if has_strict_tracking:
            client.settimeout(1)
        pytest.fail(f"expected a reset, got {client.recv(1)!r}")


@pytest.mark.slow
@pytest.mark.parametrize("is_revoked", [False, True], ids=["expired", "revoked"])
def test_held_completion_outlasts_its_slot_but_not_an_emergency_rotation(testbed, keyring_path, is_revoked):
    """Half of the clients send a request, which they retransmit after the slot has expired."""
    keyring_path.unlink()
    run_syntick("keys", "init", "--keyring", keyring_path, "--validity-s", 3, "--max-clock-skew-s", 1)
    listener = testbed.create_listener(backlog=0)
    testbed.start_syntick()
    testbed.connect(SERVICES[0])  # fills the accept queue
    testbed.start_filter()
    testbed.insert_filter()
    clients = run_clients(testbed.connect, 4)
    for client in clients[:len(clients) // 2]:
        client.sendall(b"request")
    assert not select.select(clients, [], [], 10)[0], "a client was reset"
    if is_revoked:
        install_keyring(create_next_keyring(keyring_path), keyring_path)
        wait_for_generation(testbed.node, 2)
        time.sleep(2)  # for the last submission with the old key
    listener.listen(128)
    Application(listener, "greeting")
    for client in clients:
        with pytest.raises(ConnectionResetError) if is_revoked else contextlib.nullcontext():
            receive_greetings([client])


def hold_clients_with_expired_key(testbed, keyring_path):
    """Return the full listener and its held clients. The server's process has been killed."""
    listener = testbed.create_listener(backlog=0)
    testbed.start_syntick()
    testbed.connect(SERVICES[0])  # fills the accept queue
    testbed.start_filter(keyring=shutil.copy(keyring_path, keyring_path.with_name("old.toml")))
    testbed.insert_filter()
    clients = run_clients(testbed.connect, 4)
    for step in ("stage", "activate"):
        run_syntick("keys", step, "--keyring", keyring_path)
    wait_for_generation(testbed.node, 3)
    assert not select.select(clients, [], [], 1)[0], "a client was reset before its key expired"
    run_syntick("keys", "retire", "--keyring", keyring_path,
                "--rotation-time-ms", round(1000 * (time.time() - 120)))
    wait_for_generation(testbed.node, 4)
    assert testbed.node.get_status()["keyring"]["keys"][0]["expired"]
    testbed.node.stop(signal.SIGKILL)
    return listener, clients


@pytest.mark.slow
@pytest.mark.parametrize("is_revoked", [False, True], ids=["expired", "revoked"])
def test_held_completion_outlasts_its_key_and_a_restart_but_not_an_emergency_rotation(
        testbed, keyring_path, is_revoked):
    listener, clients = hold_clients_with_expired_key(testbed, keyring_path)
    if is_revoked:
        run_syntick("keys", "rotate", "--emergency", "--no-inventory", "--keyring", keyring_path)
    testbed.start_syntick()
    if not is_revoked:
        for client in clients[:len(clients) // 2]:
            client.sendall(b"request")
    listener.listen(128)
    Application(listener, "greeting")
    for client in clients:
        with pytest.raises(ConnectionResetError) if is_revoked else contextlib.nullcontext():
            receive_greetings([client])


@pytest.mark.slow
def test_held_client_with_an_expired_key_is_not_reset_while_the_process_is_down(testbed, keyring_path):
    client = hold_clients_with_expired_key(testbed, keyring_path)[1][0]
    client.sendall(b"request")
    with pytest.raises(TimeoutError):
        client.recv(1)
