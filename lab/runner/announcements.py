"""Stands in for the BGP speakers: the routers send to a Linux server while its daemon announces it."""
import asyncio
import socket
from collections.abc import Awaitable, Callable

from harness.errors import LabError
from harness.namespace import Namespace
from harness.supervisor import START_TIMEOUT_S

ANNOUNCE_TABLE = 100
ROUTE_GROUPS = 0x40 | 0x400  # RTMGRP_IPV4_ROUTE and RTMGRP_IPV6_ROUTE


def _has_announcement(host: Namespace) -> bool:
    return f"table {ANNOUNCE_TABLE}" in host.run_ip("route show table all type blackhole")


class Announcements:
    """`hosts` are by server index. `set_active` tells the routers of a server's new state."""

    def __init__(self, hosts: dict[int, Namespace], set_active: Callable[[int, bool], Awaitable[None]]):
        self._hosts = hosts
        self._set_active = set_active
        self._states = dict.fromkeys(hosts, True)

    async def wait_for_states(self, indexes: list[int], is_announced: bool) -> None:
        """For the time before `run`."""
        try:
            async with asyncio.timeout(START_TIMEOUT_S):
                for index in indexes:
                    while await self._update_state(index) != is_announced:
                        await asyncio.sleep(0.1)
        except TimeoutError:
            action = "announce" if is_announced else "withdraw"
            raise LabError(f"server {index} did not {action} itself in {START_TIMEOUT_S} s") from None

    async def run(self) -> None:
        await asyncio.gather(*map(self._follow_server, self._hosts))

    async def _follow_server(self, index: int) -> None:
        with self._hosts[index].create_socket(socket.AF_NETLINK, socket.SOCK_RAW) as notifications:
            notifications.bind((0, ROUTE_GROUPS))
            notifications.setblocking(False)
            while True:
                await self._update_state(index)
                await asyncio.get_running_loop().sock_recv(notifications, 65536)

    async def _update_state(self, index: int) -> bool:
        is_announced = await asyncio.to_thread(_has_announcement, self._hosts[index])
        if is_announced != self._states[index]:
            self._states[index] = is_announced
            await self._set_active(index, is_announced)
        return is_announced
