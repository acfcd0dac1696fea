"""The descriptor store that systemd gives syntick-server.service (sd_notify(3))."""

import os
import socket
import tempfile
import threading

MAX_DESCRIPTOR_COUNT = 16


class DescriptorStore:
    """Keeps the descriptors of each process whose NOTIFY_SOCKET is `path`, until a later one removes them."""

    def __init__(self) -> None:
        self.descriptors: list[int] = []
        self._directory = tempfile.TemporaryDirectory()
        self.path = os.path.join(self._directory.name, "notify")
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self._socket.bind(self.path)
        self._thread = threading.Thread(target=self._receive_messages, daemon=True)
        self._thread.start()

    def close(self) -> None:
        self._socket.shutdown(socket.SHUT_RD)
        self._thread.join()
        self._socket.close()
        self._directory.cleanup()
        self._close_descriptors()

    def _close_descriptors(self) -> None:
        while self.descriptors:
            os.close(self.descriptors.pop())

    def _receive_messages(self) -> None:
        while True:
            message, descriptors, _, _ = socket.recv_fds(self._socket, 4096, MAX_DESCRIPTOR_COUNT)
            if not message:
                return
            if b"FDSTOREREMOVE=1" in message:
                self._close_descriptors()
            for descriptor in descriptors:
                os.set_inheritable(descriptor, False)
            self.descriptors += descriptors
