"""Usage: echo_server.py PORT. An unmodified dual-stack application for the testbed's server."""

import contextlib
import socket
import sys
import threading


def serve_connection(connection):
    with connection, contextlib.suppress(OSError):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := connection.recv(1 << 16):
            connection.sendall(data)


if __name__ == "__main__":
    listener = socket.create_server(("::", int(sys.argv[1])), family=socket.AF_INET6, backlog=1024,
                                    dualstack_ipv6=True)
    while True:
        threading.Thread(target=serve_connection, args=[listener.accept()[0]]).start()
