"""sync-server-groups against a scripted control socket of BIRD."""

import runpy
import socket
from concurrent.futures import ThreadPoolExecutor

from linux.router import SYNC_SERVER_GROUPS
from support.waiting import TIMEOUT_S

ROUTE = "1007-192.0.2.1/32 unicast [server{0} 12:00:00] * (100) [i]\n \tvia 198.18.1.{0} on servers\n"
REPLIES = [f"{ROUTE.format(1)}8004 Stopped due to reconfiguration\n", f"{ROUTE.format(2)}0000 \n"]


def test_a_reply_that_a_reconfiguration_interrupts_is_requested_again(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)  # the path of a Unix socket must be short
    create_client = runpy.run_path(SYNC_SERVER_GROUPS)["Bird"]
    with socket.create_server("bird", family=socket.AF_UNIX) as listener, ThreadPoolExecutor() as executor:
        listener.settimeout(TIMEOUT_S)
        routes = executor.submit(lambda: create_client("bird").read_routes(["servers4"]))
        with listener.accept()[0] as connection, connection.makefile() as commands:
            connection.settimeout(TIMEOUT_S)
            connection.sendall(b"0001 ready\n")
            for reply in REPLIES:
                assert commands.readline() == "show route table servers4\n"
                connection.sendall(reply.encode())
    assert routes.result() == {"192.0.2.1/32": {("198.18.1.2", "servers"): "198.18.1.2"}}
