"""With PREEMPT_RT, a packet may arrive while a preempted steering program is using the CPU's scratch."""

import contextlib
import ctypes
import re
import select
import subprocess
import time

import pytest

from support.foreign_programs import libbpf
from support.kernel_host import SERVICE_PORT, SERVICES, check_echo
from support.linux_clients import has_cookie
from support.routed_host import FLOODED_BACKLOG, SERVICE_ADDRESSES, load_ruleset, with_syntick
from support.waiting import wait_until

# While the locks are set, each waiting packet loops through its CPU's backlog and starves that CPU's tasks.
pytestmark = [pytest.mark.root, pytest.mark.exclusive]
MAP_NAME_OFFSET = 24  # in struct bpf_map_info


def open_scratch_locks(testbed):
    text = subprocess.getoutput(f"grep map_id /proc/{testbed.node.process.pid}/fdinfo/*")
    for map_id in re.findall(r"map_id:\s*(\d+)", text):
        bpf_map = testbed.enter_context(open(libbpf.bpf_map_get_fd_by_id(int(map_id)), "rb"))
        information = ctypes.create_string_buffer(MAP_NAME_OFFSET + 16)
        size = ctypes.c_uint32(len(information))
        assert libbpf.bpf_obj_get_info_by_fd(bpf_map.fileno(), information, ctypes.byref(size)) == 0
        if information.raw[MAP_NAME_OFFSET:].startswith(b"scratch_lock"):
            yield bpf_map


@contextlib.contextmanager
def hold_scratch_locks(testbed):
    """Start no process inside this context: under the looping packets, `nft` has taken 8 s."""
    def set_locks(value):
        key, values = ctypes.c_uint32(0), (ctypes.c_uint64 * cpu_count)(*[value] * cpu_count)
        for bpf_map in maps:
            assert libbpf.bpf_map_update_elem(bpf_map.fileno(), ctypes.byref(key), values,
                                              ctypes.c_uint64(0)) == 0

    cpu_count, maps = libbpf.libbpf_num_possible_cpus(), list(open_scratch_locks(testbed))
    set_locks(1)
    try:
        yield
    finally:
        set_locks(0)


@with_syntick
def test_packets_wait_for_the_scratch_and_none_is_lost(testbed):
    application = testbed.start_application(backlog=FLOODED_BACKLOG)
    testbed.start_syntick()
    testbed.enter_context(testbed.use_cookies())
    clients = [testbed.create_client(service, timeout_s=0) for service in SERVICES]
    # Only each client's first SYN passes, so that no retransmission can help.
    rules = "".join(f"meta nfproto {family} tcp flags syn numgen inc mod 1000 != 0 drop; "
                    for family in ("ipv4", "ipv6"))
    load_ruleset(testbed.clients,
                 f"table inet host {{ chain rules {{ type filter hook output priority 0; {rules}}}; }}")
    with hold_scratch_locks(testbed):
        for client, address in zip(clients, SERVICE_ADDRESSES):
            client.connect_ex((address, SERVICE_PORT))
        time.sleep(0.2)
        # Behind a filter it is the ACK that waits, and no client retransmits that.
        assert testbed.mode == "filter" or select.select([], clients, [], 0)[1] == []
        assert application.peers == []
    wait_until(lambda: len(application.peers) == len(clients), "the connections", 5)
    for client in clients:
        assert select.select([], [client], [], 5)[1] and has_cookie(client)
        client.settimeout(5)
        check_echo(client)
