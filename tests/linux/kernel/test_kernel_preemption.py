"""With PREEMPT_RT, a packet may arrive while a preempted steering program is using the CPU's scratch."""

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

pytestmark = pytest.mark.root
MAP_NAME_OFFSET = 24  # in struct bpf_map_info
# So that no retransmission can help. It is loaded beforehand: `nft` can take seconds on a busy machine, and
# a flood that the locked scratch hides for that long has ended for the server.
DROP_REPEATED_SYNS = """table inet host {
  set sent { typeof meta nfproto . tcp sport; flags dynamic; }
  chain rules { type filter hook output priority 0;
    tcp flags syn meta nfproto . tcp sport @sent drop; tcp flags syn add @sent { meta nfproto . tcp sport }; }
}"""


def set_scratch_locks(node, value):
    text = subprocess.getoutput(f"grep map_id /proc/{node.process.pid}/fdinfo/*")
    cpu_count = libbpf.libbpf_num_possible_cpus()
    for map_id in re.findall(r"map_id:\s*(\d+)", text):
        with open(libbpf.bpf_map_get_fd_by_id(int(map_id)), "rb") as bpf_map:
            information = ctypes.create_string_buffer(MAP_NAME_OFFSET + 16)
            size = ctypes.c_uint32(len(information))
            assert libbpf.bpf_obj_get_info_by_fd(bpf_map.fileno(), information, ctypes.byref(size)) == 0
            if information.raw[MAP_NAME_OFFSET:].startswith(b"scratch_lock"):
                key, values = ctypes.c_uint32(0), (ctypes.c_uint64 * cpu_count)(*[value] * cpu_count)
                assert libbpf.bpf_map_update_elem(bpf_map.fileno(), ctypes.byref(key), values,
                                                  ctypes.c_uint64(0)) == 0


@with_syntick
def test_packets_wait_for_the_scratch_and_none_is_lost(testbed):
    application = testbed.start_application(backlog=FLOODED_BACKLOG)
    testbed.start_syntick()
    load_ruleset(testbed.clients, DROP_REPEATED_SYNS)
    testbed.enter_context(testbed.use_cookies())
    clients = [testbed.create_client(service, timeout_s=0) for service in SERVICES]
    set_scratch_locks(testbed.node, 1)
    try:
        for client, address in zip(clients, SERVICE_ADDRESSES):
            client.connect_ex((address, SERVICE_PORT))
        time.sleep(0.2)
        # Behind a filter it is the ACK that waits, and no client retransmits that.
        assert testbed.mode == "filter" or select.select([], clients, [], 0)[1] == []
        assert application.peers == []
    finally:
        set_scratch_locks(testbed.node, 0)
    wait_until(lambda: len(application.peers) == len(clients), "the connections", 5)
    for client in clients:
        assert select.select([], [client], [], 5)[1] and has_cookie(client)
        client.settimeout(5)
        check_echo(client)
