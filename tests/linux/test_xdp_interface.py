"""The filter and its interface: refusals at start, changes while it runs, and lost frames."""

import contextlib
import functools
import os
import pathlib
import platform
import signal
import subprocess
import tempfile
import time

import pytest
from scapy.layers.inet import TCP

from harness.frames import accept_xdp_frames
from support.background import repeat_in_background
from support.capture import explain_capture
from support.foreign_programs import XDP_DROP, XDP_FLAGS, attach_xdp_program
from support.frames import FILTER_INTERFACE, ROUTER_INTERFACE, FilterLink
from support.known_issues import check_promise
from support.processes import SYNTICK, NodeLauncher, run_command, run_syntick
from support.threads import pause_thread
from support.tunnel import make_syn
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root

SERVICE = NodeLauncher.SERVICES[0]
LOSS_REPORT_TIMEOUT_S = 2
TOO_MANY_TAGS = bytes.fromhex("81000007") * 3
CAP_SYS_ADMIN = 21
PPOLL_NUMBER = {"x86_64": "271", "aarch64": "73"}[platform.machine()]
LACP_DISTRIBUTING = "ad_partner_oper_port_state 63"
TCP_FLAGS_OFFSET, SYN_ACK_FLAGS = 33, 0x12


@pytest.fixture
def link(nodes, keyring_path):
    with FilterLink(nodes, keyring_path) as filter_link:
        yield filter_link


@functools.cache
def make_syn_bytes(source_port):
    return bytes(make_syn(SERVICE, source_port=source_port))


@functools.cache
def make_segment(source_port=2000, size=44):
    segment = make_syn(SERVICE, source_port=source_port, options=()) / b"data".ljust(size - 40)
    segment[TCP].flags = "PA"
    return bytes(segment)


def get_problems(node):
    return "; ".join(node.get_status()["problems"])


def get_refusal(link, *arguments, prefix=()):
    program_id = link.get_program_id()
    error = run_command(*prefix, *link.make_filter_command(*arguments), expected_code=2).stderr
    assert link.get_program_id() == program_id
    return error


def require_cookies_on_every_queue(link):
    """The veth hashes 64 flows over its queues. A SYN may be returned unanswered, but never lost."""
    for port in range(2000, 2064):
        syn = make_syn_bytes(port)
        wait_until(lambda: link.exchange_packet(syn)[TCP_FLAGS_OFFSET] == SYN_ACK_FLAGS, "a SYN-ACK")


def wait_for_loss_report(link, node, frame):
    """Send `frame` 50 times a second. The limit is on the filter's clock, which a slow reply cannot move.

    Unless it pauses the link monitor, the caller must be `exclusive`: the filter needs more samples while
    it waits for the RTNL lock.
    """
    link.send_frame(frame)
    link.send_frame(frame)
    deadline_s = node.get_status()["uptime_seconds"] + LOSS_REPORT_TIMEOUT_S
    while (status := node.get_status())["ready"]:
        check_promise(status["uptime_seconds"] < deadline_s, "the filter still reports ready")
        link.send_frame(frame)
        time.sleep(0.02)
    return "; ".join(status["problems"])


def require_readiness(link, node, frame):
    """Send `frame` for as long as wait_for_loss_report() would."""
    deadline_s = node.get_status()["uptime_seconds"] + LOSS_REPORT_TIMEOUT_S
    while (status := node.get_status())["uptime_seconds"] < deadline_s:
        assert status["problems"] == []
        link.send_frame(frame)
        time.sleep(0.02)


def wait_for_returned_segments(link):
    """Wait until the link has settled, which may change the MAC addresses, and carries 16 flows."""
    def are_segments_returned():
        link.read_mac_addresses()
        for port in range(2000, 2016):
            with contextlib.suppress(OSError):  # a bond has no usable member yet
                link.send_frame(link.make_frame(make_segment(port)))
        return len(list(iter(lambda: link.receive_frame(0.5), None))) == 16

    wait_until(are_segments_returned, "returned segments")


def wait_for_recovery(link, node):
    segment = make_segment()
    wait_until(lambda: link.exchange_packet(segment) == segment and node.is_ready(), "readiness")


@pytest.mark.parametrize("mode", XDP_FLAGS)
def test_a_foreign_program_is_never_replaced_or_detached(link, mode):
    attach_xdp_program(link.host, FILTER_INTERFACE, mode)
    error = get_refusal(link)
    assert "'foreign'" in error and f"ip link set {FILTER_INTERFACE} {mode} off" in error
    assert "CAP_SYS_ADMIN" in get_refusal(link, prefix=("setpriv", "--bounding-set=-sys_admin"))
    run_syntick("filter", "detach", "--force", "--interface", FILTER_INTERFACE, expected_code=2)
    assert link.get_program_id() is not None


def test_a_missing_capability_is_named(link):
    assert "CAP_NET_RAW" in get_refusal(link, prefix=("setpriv", "--bounding-set=-net_raw"))


@pytest.mark.parametrize("setup_commands, expected_message", [
    (["link add lab-other type bridge"], "use a device whose driver has native XDP"),
    ([f"link add lab-other link {FILTER_INTERFACE} type macvlan"], f"set --interface to {FILTER_INTERFACE}"),
    (["link add lab-other numrxqueues 1 numtxqueues 1 type veth peer lab-peer numrxqueues 2 numtxqueues 2"],
     "rx queues not less than peer tx queues"),
], ids=["bridge", "macvlan", "driver_message"])
def test_an_unsuitable_interface_is_refused_with_status_2(link, setup_commands, expected_message):
    link.host.run_ip(*setup_commands)
    link.host.run_command("ethtool", "-K", "lab-other", "tx", "off")
    command = ["lab-other" if word == FILTER_INTERFACE else word for word in link.make_filter_command()]
    assert expected_message in run_command(*command, expected_code=2).stderr


def test_no_thread_keeps_cap_sys_admin(link):
    node = link.start_filter()
    for status_path in pathlib.Path(f"/proc/{node.process.pid}/task").glob("*/status"):
        fields = dict(line.split(":", 1) for line in status_path.read_text().splitlines())
        assert not int(fields["CapPrm"], 16) & 1 << CAP_SYS_ADMIN, fields["Name"]


@pytest.mark.exclusive
def test_frames_that_the_driver_drops_are_reported(link):
    node = link.start_filter()
    link.router.run_command("ethtool", "-K", ROUTER_INTERFACE, "gro", "off")
    link.router.run_ip(f"link set {ROUTER_INTERFACE} xdpdrv off")
    assert "ethtool -K PEER gro on" in wait_for_loss_report(link, node, link.make_frame(make_segment()))
    accept_xdp_frames(link.router, ROUTER_INTERFACE)
    wait_for_recovery(link, node)


def test_frames_that_are_lost_without_a_count_leave_the_filter_ready(link):
    """A limit: the host's counters are those of a delivery."""
    node = link.start_filter()
    attach_xdp_program(link.router, ROUTER_INTERFACE, verdict=XDP_DROP)
    require_readiness(link, node, link.make_frame(make_segment()))
    assert node.get_counters()["packets"]["segment"] > 0 and link.receive_frame(0.1) is None


@pytest.mark.exclusive
@pytest.mark.parametrize("destination, tags", [(bytes.fromhex("020000000099"), b""), (b"", TOO_MANY_TAGS)],
                         ids=["another_mac_address", "three_tags"])
def test_frames_that_reach_the_hosts_kernel_are_reported(link, destination, tags):
    node = link.start_filter()
    frame = destination + link.make_frame(make_segment(), tags)[len(destination):]
    assert "went to this host's kernel" in wait_for_loss_report(link, node, frame)
    wait_for_recovery(link, node)


@pytest.mark.real_time  # the report needs lost frames in each quarter of a second
@pytest.mark.parametrize("reason", ["went to this host's kernel", "did not transmit"],
                         ids=["kernel", "driver"])
def test_loss_is_reported_although_another_process_holds_the_rtnl_lock(link, reason):
    """A paused thread stands in for the lock, which is global."""
    def pause_in_ppoll(stack):
        """Elsewhere, the thread may hold the mutex that /status needs."""
        stack.close()
        thread_id = stack.enter_context(pause_thread(node.process.pid, "link-monitor"))
        return pathlib.Path(f"/proc/{thread_id}/syscall").read_text().split()[0] == PPOLL_NUMBER

    def send_and_get_problems():
        for _ in range(5):
            link.send_frame(link.make_frame(make_segment()))
        return get_problems(node)

    node = link.start_filter()
    with contextlib.ExitStack() as stack:
        wait_until(lambda: pause_in_ppoll(stack))
        require_readiness(link, node, link.make_frame(make_segment()))
        if "transmit" in reason:
            link.router.run_command("ethtool", "-K", ROUTER_INTERFACE, "gro", "off")
            link.router.run_ip(f"link set {ROUTER_INTERFACE} xdpdrv off")
            wait_until(lambda: reason in send_and_get_problems(), "the loss report")
        else:
            assert reason in wait_for_loss_report(link, node, link.make_frame(make_segment(), TOO_MANY_TAGS))
            assert link.exchange_packet(make_segment()) == make_segment()


def test_frames_that_a_switch_floods_for_another_filter_are_no_loss(link):
    node = link.start_filter()
    time.sleep(0.6)  # lets the monitor take samples from before the burst
    node.process.send_signal(signal.SIGSTOP)  # keeps the burst short, however slow this test runs
    for _ in range(20):
        link.send_frame(bytes.fromhex("020000000099") + link.make_frame(make_segment())[6:])
    node.process.send_signal(signal.SIGCONT)
    deadline_s = node.get_status()["uptime_seconds"] + LOSS_REPORT_TIMEOUT_S
    while (status := node.get_status())["uptime_seconds"] < deadline_s:
        assert status["problems"] == []
        time.sleep(0.02)


def test_frames_that_reach_the_kernel_around_a_carrier_change_are_no_loss(link):
    node = link.start_filter()
    time.sleep(0.6)  # lets the monitor take samples from before the change
    node.process.send_signal(signal.SIGSTOP)
    for _ in range(20):
        link.send_frame(link.make_frame(make_segment(), TOO_MANY_TAGS))
    link.host.run_ip(f"link set {FILTER_INTERFACE} down", f"link set {FILTER_INTERFACE} up")
    node.process.send_signal(signal.SIGCONT)
    time.sleep(1.5)
    assert "kernel" not in get_problems(node)


def test_frames_that_are_dropped_on_purpose_are_no_loss(link):
    node = link.start_filter("--max-reply-rate", 10)
    frames = [link.make_frame(make_syn(SERVICE)), link.make_frame(make_segment()[:30]),
              link.make_frame(make_syn("192.0.2.99:443"))]
    deadline_s = time.monotonic() + LOSS_REPORT_TIMEOUT_S
    while time.monotonic() < deadline_s:
        for frame in frames:
            link.send_frame(frame)
        assert get_problems(node) == ""
        time.sleep(0.01)


@pytest.mark.parametrize("service, tags", zip(NodeLauncher.SERVICES, [b"", TOO_MANY_TAGS[:8]]),
                         ids=["ipv4", "ipv6_with_tags"])
def test_a_capture_shows_the_syns_as_they_arrived(link, keyring_path, tmp_path, service, tags):
    node = link.start_filter()
    frames = [link.make_frame(make_syn(endpoint), tags) for endpoint in (service, "192.0.2.99:22")]
    with repeat_in_background(lambda: list(map(link.send_frame, frames)), 0.01):
        packets = explain_capture(node, keyring_path, tmp_path, [service], 20)
    assert [(packet["destination"], packet["reason"]) for packet in packets] == [
        (service, "syn_answered")] * 20


def test_a_new_mac_address_is_followed(link):
    node = link.start_filter()
    link.host.run_ip(f"link set {FILTER_INTERFACE} address 02:00:00:00:00:42")
    wait_for_returned_segments(link)
    wait_for_recovery(link, node)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_a_new_mac_address_is_followed_without_the_process(link, signal_number):
    link.start_filter().process.send_signal(signal_number)
    for address in ("02:00:00:00:00:42", "02:00:00:00:00:43"):
        link.host.run_ip(f"link set {FILTER_INTERFACE} address {address}")
        link.read_mac_addresses()
        assert link.exchange_packet(make_segment()) == make_segment()
        require_cookies_on_every_queue(link)


def check_host(link, tmp_path, expected_code, prefix=()):
    path = tmp_path / "filter.toml"
    path.write_text(f'interface = "{FILTER_INTERFACE}"\nservice = "{SERVICE}"\n')
    with link.host.enter():
        result = run_command(*prefix, SYNTICK, "check", path, "--host", expected_code=expected_code)
    return result.stdout + result.stderr


def test_confidentiality_lockdown_is_refused(link, tmp_path):
    """A lockdown lasts until a reboot, so a preloaded library gives libbpf's probe its result instead."""
    (source_path := tmp_path / "lockdown.cpp").write_text("""#include <linux/bpf.h>
        extern "C" int libbpf_probe_bpf_helper(int, int helper, void*) {
          return helper != BPF_FUNC_probe_read_kernel;
        }""")
    with tempfile.TemporaryDirectory(dir=SYNTICK.parent) as directory:  # tmp_path may be mounted noexec
        library_path = pathlib.Path(directory, "lockdown.so")
        run_command("g++", "-shared", "-fPIC", "-nostdlib", "-o", library_path, source_path)
        prefix = ("env", f"LD_PRELOAD={library_path}",
                  f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0")
        assert "boot with lockdown=integrity" in get_refusal(link, prefix=prefix)
        assert "boot with lockdown=integrity" in check_host(link, tmp_path, 1, prefix)
    check_host(link, tmp_path, 0)


def test_an_mtu_below_the_servers_is_refused(link, tmp_path):
    """Even if it carries the keyring's MSS, which does not bind the sessions that Linux has negotiated."""
    fix = f"`ip link set {FILTER_INTERFACE} mtu 1500`, or set server_mtu = 1450"
    run_syntick("keys", "init", "--keyring", tmp_path / "small-mss", "--mss", "1410")
    link.host.run_ip(f"link set {FILTER_INTERFACE} mtu 1450")
    assert fix in get_refusal(link) and fix in check_host(link, tmp_path, 1)
    assert "mtu 1451`" in get_refusal(link, "--server-mtu", 1451)
    link.start_filter("--server-mtu", 1450, keyring=tmp_path / "small-mss")
    assert link.exchange_packet(make_segment(size=1450)) == make_segment(size=1450)


def test_filter_is_unready_while_its_mtu_is_below_the_servers(link, tmp_path):
    run_syntick("keys", "init", "--keyring", tmp_path / "small-mss", "--mss", "1410")
    node = link.start_filter("--server-mtu", 9000, keyring=tmp_path / "small-mss")
    link.host.run_ip(f"link set {FILTER_INTERFACE} mtu 1450")
    wait_until(lambda: "has an MTU of 1450" in get_problems(node), "the MTU to be reported")
    link.host.run_ip(f"link set {FILTER_INTERFACE} mtu 1500")
    wait_for_recovery(link, node)
    assert link.exchange_packet(make_segment(size=1500)) == make_segment(size=1500)


def test_added_queues_are_served(link):
    def set_queue_count(count, *ends):
        for namespace, interface, direction in ends:
            namespace.run_command("ethtool", "-L", interface, direction, count)

    ends = [(link.router, ROUTER_INTERFACE, "tx"), (link.host, FILTER_INTERFACE, "rx")]
    set_queue_count(1, *ends)
    node = link.start_filter()
    set_queue_count(4, *reversed(ends))
    wait_until(lambda: node.get_status()["xdp"]["queue_count"] == 4, "the new queues")
    require_cookies_on_every_queue(link)
    assert get_problems(node) == ""


def test_receive_queues_without_a_transmit_queue_are_served(link):
    link.host.run_command("ethtool", "-L", FILTER_INTERFACE, "tx", 1)
    link.start_filter()
    require_cookies_on_every_queue(link)


def test_an_interface_that_is_down_at_start_is_served_once_it_is_up(link):
    link.host.run_ip(f"link set {FILTER_INTERFACE} down")
    node = link.start_filter(wait_for_ready=False)
    assert not node.is_ready()
    wait_until(lambda: "is down" in get_problems(node), "the node to report the link")
    link.host.run_ip(f"link set {FILTER_INTERFACE} up")
    node.wait_until_ready()
    require_cookies_on_every_queue(link)


def test_max_mss_follows_the_mtu(link):
    node = link.start_filter()
    assert node.get_status()["max_mss"] == 1460
    link.host.run_ip(f"link set {FILTER_INTERFACE} mtu 1300")
    wait_until(lambda: "carries at most 1260" in get_problems(node), "the MSS to be reported")
    assert node.get_status()["max_mss"] == 1260


def test_a_removed_interface_is_reported(link):
    node = link.start_filter()
    link.host.run_ip(f"link delete {FILTER_INTERFACE}")
    wait_until(lambda: "was removed" in get_problems(node), "the removal to be reported")


def test_filter_exits_for_a_restart_when_its_interface_is_recreated(link):
    with subprocess.Popen(link.make_filter_command(), stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until(link.get_program_id, "the program")
            link.host.run_ip(f"link delete {FILTER_INTERFACE}",
                             f"link add {FILTER_INTERFACE} type veth peer unused0")
            assert "was recreated" in process.communicate(timeout=TIMEOUT_S)[1]
            assert process.returncode == 1
        finally:
            process.kill()


@pytest.mark.guest
@pytest.mark.drivers
@pytest.mark.parametrize("mode", ["802.3ad lacp_rate fast xmit_hash_policy layer3+4",
                                  "active-backup fail_over_mac active"], ids=["lacp", "active_backup"])
def test_a_bond_is_filtered_before_and_after_a_member_fails(nodes, keyring_path, mode):
    with FilterLink(nodes, keyring_path, bond_options=f"miimon 20 mode {mode}") as link:
        node = link.start_filter()
        if mode.startswith("802.3ad"):
            wait_until(lambda: all(end.run_command("ip", "-details", "link").count(LACP_DISTRIBUTING) == 2
                                   for end in (link.router, link.host)), "LACP to agree on both members")
        else:  # with no switch between them, both ends must use the same member
            for end, bond in ((link.router, ROUTER_INTERFACE), (link.host, FILTER_INTERFACE)):
                end.run_ip(f"link set {bond} type bond primary {bond}0")
        wait_for_returned_segments(link)
        require_cookies_on_every_queue(link)
        assert node.get_status()["xdp"]["queue_count"] == 8

        link.router.run_ip(f"link set {ROUTER_INTERFACE}0 down")
        wait_for_returned_segments(link)
        require_cookies_on_every_queue(link)
        node.wait_until_ready()
