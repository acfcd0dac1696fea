"""Usage: python3 -m audit.application NAME

The servers' application. It greets with NAME and the options that its kernel negotiated, and then echoes.
It prints the first REQUEST_ID_SIZE bytes of every connection.
"""

import asyncio
import contextlib
import json
import socket
import struct
import sys

PORTS = (80, 81)
BACKLOG = 32
GREETING_SIZE = 64
KEEPALIVE_IDLE_S = 5
REQUEST_ID_SIZE = 16
# tcpi_options, both window scales and tcpi_snd_mss of struct tcp_info.
NEGOTIATION_FIELDS = struct.Struct("5xBB9xI")


def get_negotiation(connection):
    return NEGOTIATION_FIELDS.unpack(
        connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, NEGOTIATION_FIELDS.size))


async def serve_connection(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
        greeting = json.dumps([sys.argv[1], get_negotiation(writer.get_extra_info("socket"))])
        writer.write(greeting.encode().ljust(GREETING_SIZE))
        data = await reader.readexactly(REQUEST_ID_SIZE)
        print(data.hex(), flush=True)
        while data:
            writer.write(data)
            data = await reader.read(1 << 16)


async def serve_ports():
    for port in PORTS:
        listener = socket.create_server(("::", port), family=socket.AF_INET6, dualstack_ipv6=True)
        # Ends a connection whose client's RST was lost, which would hold up a drain.
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_IDLE_S)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_IDLE_S)
        server = await asyncio.start_server(serve_connection, sock=listener, backlog=BACKLOG)
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(serve_ports())
