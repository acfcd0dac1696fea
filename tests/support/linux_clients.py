"""Groups of concurrent Linux clients of both address families, and what Linux reports about a socket."""

import collections
import concurrent.futures
import contextlib
import itertools
import socket
import struct
import threading

from support.kernel_host import SERVICES
from support.waiting import wait_until

RESET_ON_CLOSE = (socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
FAST_OPEN_CONNECT = (socket.IPPROTO_TCP, 30, 1)  # the first send() then sends the SYN
SAVE_SYN = (socket.IPPROTO_TCP, 27, 1)  # such a listener's SYN-ACKs keep Linux's sequence numbers
TCP_REPAIR = 19
FIRST_CLIENT_PORT = 20000  # below the ephemeral range
COOKIE_WINDOW = 16384  # the keyring's default, which Linux's own SYN-ACK does not announce

TcpInfo = collections.namedtuple("TcpInfo", "options send_scale receive_scale send_mss retransmission_count "
                                            "send_window")


def make_scale_option(scale):
    """The socket option that makes a client offer this window scale, if net.ipv4.tcp_rmem allows it."""
    return socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, 1 << 15 + scale


def make_mss_option(mss):
    return socket.IPPROTO_TCP, socket.TCP_MAXSEG, mss


def get_tcp_info(connection):
    data = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 232)
    options, scales, *other_fields = struct.unpack("5xBB9xI80xI124xI", data)
    return TcpInfo(options, scales & 15, scales >> 4, *other_fields)


def has_cookie(client):
    """Whether syntick answered the SYN instead of Linux. Valid until the server sends another segment."""
    return get_tcp_info(client).send_window == COOKIE_WINDOW


def close_silently(connection):
    """Close without sending a segment, like a host that loses power."""
    connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
    connection.close()


def collect_results(futures):
    """Return the results of (service, future) pairs, or fail with the count of each error."""
    errors = [(service, error) for service, future in futures if (error := future.exception())]
    if errors:
        counts = collections.Counter(f"{service} {error!r:.80}" for service, error in errors)
        raise AssertionError(f"{len(errors)} of {len(futures)} failed: {dict(counts)}") from errors[0][1]
    return [future.result() for _, future in futures]


def run_clients(function, count=5, services=SERVICES):
    """Call `function(service, port)` concurrently, `count` times for each service, and return the results.

    Each call gets a distinct client port, which it may bind. The ports are the same in every run.
    """
    arguments = list(zip(services * count, itertools.count(FIRST_CLIENT_PORT)))
    with concurrent.futures.ThreadPoolExecutor(len(arguments)) as executor:
        return collect_results([(service, executor.submit(function, service, port))
                                for service, port in arguments])


class ClientStream(contextlib.AbstractContextManager):
    """Starts `function(service)` up to `rate` times a second, whether or not earlier calls have ended.

    Leaving the `with` block waits for all calls, fails if any did, and sets `results`.
    """

    MAX_CONCURRENT_CLIENTS = 400

    def __init__(self, function, rate=100):
        self.results = None
        self._futures = []
        self._executor = concurrent.futures.ThreadPoolExecutor(self.MAX_CONCURRENT_CLIENTS)
        self._is_stopping = threading.Event()
        self._thread = threading.Thread(target=self._start_clients, args=[function, 1 / rate])
        self._thread.start()

    def __exit__(self, exception_type, *_):
        self._is_stopping.set()
        self._thread.join()
        self._executor.shutdown(cancel_futures=exception_type is not None)
        if exception_type is None:
            self.results = collect_results(self._futures)

    def wait_for_new_clients(self, count=20):
        """Wait until `count` clients that start from now on have succeeded."""
        first_index = len(self._futures)
        wait_until(lambda: len(self._futures) >= first_index + count, f"{count} new clients")
        collect_results(self._futures[first_index:first_index + count])

    def _start_clients(self, function, interval_s):
        for service in itertools.cycle(SERVICES):
            if self._is_stopping.wait(interval_s):
                return
            self._futures.append((service, self._executor.submit(function, service)))
