"""Bans a client's SYNs in every server's firewall, and checks that the ban holds from that moment."""

import asyncio
import itertools
import time

from linux.network import BANNED_ADDRESSES
from linux.sessions import open_connection
from linux.testbed import Testbed

ATTEMPT_INTERVAL_S = 0.005
ATTEMPT_TIMEOUT_S = 2

_BAN_RULES = f"""
table inet ban {{
  chain input {{
    type filter hook input priority filter
    ip saddr {BANNED_ADDRESSES[0]} tcp flags syn drop
    ip6 saddr {BANNED_ADDRESSES[1]} tcp flags syn drop
  }}
}}
"""


async def _send_request(source_address: str) -> None:
    async with open_connection(source_address) as connection:
        await connection.check_echo()


async def _is_served(source_address: str) -> bool:
    try:
        await asyncio.wait_for(_send_request(source_address), ATTEMPT_TIMEOUT_S)
    except (TimeoutError, ConnectionError):
        return False
    return True


async def _try_connections(duration_s: float) -> list[bool]:
    tasks = []
    end_time = time.monotonic() + duration_s
    for address in itertools.cycle(BANNED_ADDRESSES):
        tasks.append(asyncio.create_task(_is_served(address)))
        await asyncio.sleep(ATTEMPT_INTERVAL_S)
        if time.monotonic() >= end_time:
            break
    return list(await asyncio.gather(*tasks))


def check_ban(testbed: Testbed) -> None:
    """Takes the duration of a measurement. Raises if the client is not served before and after the ban."""
    def apply_rules(rules: str) -> None:
        for server in testbed.network.servers:
            server.namespace.run_command("nft", "--file", "-", standard_input=rules)

    def require_service() -> None:
        for address in BANNED_ADDRESSES:
            asyncio.run(_send_request(address))

    with testbed.network.workstation.namespace.enter():
        require_service()
        apply_rules(_BAN_RULES)
        results = asyncio.run(_try_connections(testbed.settings.duration_s))
        apply_rules("delete table inet ban")
        require_service()
    testbed.results.add_check("ban", not any(results),
                              f"{sum(results)} of the banned client's {len(results):,} attempts were served")
