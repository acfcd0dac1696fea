"""Usage: echo_server.py PORT. An unmodified dual-stack application for the testbed's server.

It has one thread. In a slow guest, a thread for each busy session would take both CPUs from a starting node.
"""

import select
import socket
import sys


def serve_clients(port):
    listener = socket.create_server(("::", port), family=socket.AF_INET6, backlog=1024, dualstack_ipv6=True)
    poller = select.epoll()
    poller.register(listener, select.EPOLLIN)
    connections, unsent_data = {}, {}

    def accept_connection():
        connection = listener.accept()[0]
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connections[connection.fileno()] = connection
        poller.register(connection, select.EPOLLIN)

    def echo_data(descriptor):
        """Return False at the end of the stream."""
        connection, was_blocked = connections[descriptor], descriptor in unsent_data
        data = unsent_data.pop(descriptor) if was_blocked else connection.recv(1 << 16)
        try:
            sent_size = connection.send(data) if data else 0
        except BlockingIOError:
            sent_size = 0
        if sent_size < len(data):
            unsent_data[descriptor] = data[sent_size:]
            poller.modify(descriptor, select.EPOLLOUT)
        elif was_blocked:
            poller.modify(descriptor, select.EPOLLIN)
        return bool(data)

    while True:
        for descriptor, _ in poller.poll():
            if descriptor not in connections:
                accept_connection()
                continue
            try:
                is_open = echo_data(descriptor)
            except OSError as error:
                is_open = isinstance(error, BlockingIOError)
            if not is_open:
                connections.pop(descriptor).close()


if __name__ == "__main__":
    serve_clients(int(sys.argv[1]))
