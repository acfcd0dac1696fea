"""`check --host` and a server's attached program do not mistake each other's state for their own."""

import os
import signal
import subprocess

import pytest

from support.foreign_programs import list_tcx_programs
from support.host_features import add_chain
from support.kernel_host import INTERFACE, SERVICE_IPV4, SERVICE_PORT
from support.processes import SYNTICK, run_syntick
from support.waiting import wait_until
from test_kernel_completion_faults import create_connector

pytestmark = pytest.mark.root


@pytest.fixture
def config_path(tmp_path, keyring_path):
    path = tmp_path / "server.toml"
    path.write_text(f'interface = "{INTERFACE}"\nkeyring = "{keyring_path}"\nservice = ["{SERVICE_IPV4}"]\n')
    return path


def pause_host_check(host, config_path):
    """Leave a `check --host` stopped while its program is attached."""
    def has_new_program():
        return list_tcx_programs(host.server, INTERFACE) != old_ids

    def try_pausing_check():
        process = host.enter_context(
            subprocess.Popen([SYNTICK, "check", "--host", config_path], stdout=subprocess.DEVNULL))
        host.callback(process.kill)
        while not has_new_program():
            if process.poll() is not None:
                return False
        os.kill(process.pid, signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        if has_new_program():
            return True
        process.kill()
        process.wait()
        return False

    old_ids = list_tcx_programs(host.server, INTERFACE)
    # The check then waits for its lost segments, with its program attached.
    add_chain(host, "losses", "prerouting", f"tcp dport {SERVICE_PORT} drop", -300)
    wait_until(try_pausing_check, "a paused check with an attached program")
    host.server.run_command("nft", "flush", "ruleset")


@pytest.mark.slow
def test_restart_during_a_host_check_keeps_the_replay_memory(host, config_path):
    application = host.start_application()
    node = host.start_server()
    connection = create_connector(host.open_link()).request_cookie()
    request = connection.send_segment(b"request")
    connection.expect_stream(b"request")
    connection.send_segment(flags="R")
    wait_until(lambda: not host.get_socket_details(), "the connection to end")
    node.stop()
    pause_host_check(host, config_path)
    host.start_server()
    connection.receive_until_silence()
    connection.link.send_packets(request)
    connection.expect_reset(request)
    assert len(application.peers) == 1


def test_detach_ignores_the_program_of_a_host_check(host, config_path):
    host.start_application()
    pause_host_check(host, config_path)
    assert "not attached" in run_syntick("server", "detach", "--force", "--interface", INTERFACE).stdout


def test_host_check_passes_beside_a_stopped_server(host, config_path):
    host.start_application()
    host.start_server().stop()
    assert f"{SERVICE_IPV4}: can be protected" in run_syntick("check", "--host", config_path).stdout
