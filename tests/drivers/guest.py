"""Runs one command as root in a Debian kernel under software emulation."""

import contextlib
import dataclasses
import math
import os
import shlex
import signal
import socket
import time

from drivers import images
from harness.errors import LabError
from harness.processes import Process
from harness.waiting import wait_until

# The guest sees the `shared_directory` of boot_guest here, and can write nowhere else on the host.
GUEST_SHARED_DIRECTORY = "/run/shared"
KERNEL_ARGUMENTS = ("console=ttyS0 loglevel=5 panic=-1 mitigations=off cryptomgr.notests no_timer_check "
                    "intel_iommu=on")
# With "fast string" features, Linux copies and clears memory with `rep movsb` and `rep stosb`, which QEMU
# emulates one byte at a time. That is two thirds of the time to verify the server's programs.
CPU_MODEL = "max,-la57,-erms,-fsrm,-fzrm,-fsrs,-fsrc"
MEMORY_MIB_PER_CPU = 1024
BOOT_TIMEOUT_S = 180
# On a busy host, emulated CPUs occasionally take no interrupt from the boot onwards. If none does, Linux
# cannot report the stall.
MAX_BOOT_COUNT = 3
STALL_MESSAGE = "detected stalls on CPUs"


@dataclasses.dataclass(frozen=True)
class Card:
    """An emulated network card on the tap device `tap`. `device` is the value of QEMU's -device."""

    driver: str
    device: str
    tap: str
    tap_queue_count: int = 1
    mac_address: str | None = None


def is_in_guest():
    return os.path.exists(f"{GUEST_SHARED_DIRECTORY}/booted")


def _make_job_script(kernel_name, command, cards):
    environment = [f"{name}={value}" for name, value in os.environ.items()
                   if name.startswith("SYNTICK_") or name in ("PATH", "CI", "LANG")]
    modules = images.fetch_kernel(kernel_name) / "lib/modules"
    full_command = ["env", "--chdir", os.getcwd(), "HOME=/root", "TMPDIR=/run/tmp", *environment, *command]
    return f"""
        export PATH=/usr/sbin:/usr/bin
        mkdir -p /lib/modules
        mount -o bind {shlex.quote(str(modules))} /lib/modules
        ln -sf {shlex.quote(str(images.fetch_tools() / "modprobe"))} /sbin/modprobe
        for driver in tun {" ".join(card.driver for card in cards)}; do /sbin/modprobe $driver; done
        /bin/ip link set lo up
        for cpu in $(seq 0 $(($(nproc) - 1))); do /usr/bin/taskset --cpu-list $cpu /bin/sleep 0.01; done
        touch {GUEST_SHARED_DIRECTORY}/booted
        /usr/bin/{shlex.join(map(str, full_command))} <>$(echo /dev/vport*p1) >&0 2>&0
        echo $? >{GUEST_SHARED_DIRECTORY}/exit-status
        /run/busybox poweroff -f
        """


def _make_card_arguments(cards):
    if any(card.driver == "vfio-pci" for card in cards):
        yield from ["-device", "intel-iommu,intremap=on"]
    for index, card in enumerate(cards):
        # Two igb cards on one PCI bus collide, so each has its own root port.
        yield from ["-netdev", f"tap,id=net{index},ifname={card.tap},queues={card.tap_queue_count},"
                               "script=no,downscript=no,vhost=off",
                    "-device", f"pcie-root-port,id=port{index},chassis={index + 1}",
                    "-device", f"{card.device},netdev=net{index},bus=port{index},romfile=,"
                               f"mac={card.mac_address or f'02:00:00:00:01:{index:02x}'}"]


def _wait_for_boot(process, shared_directory):
    """Return False if the guest stalled before it started the command."""
    console_path, marker_path = shared_directory / "console.log", shared_directory / "booted"
    deadline = time.monotonic() + BOOT_TIMEOUT_S

    def has_stalled():
        return time.monotonic() > deadline or STALL_MESSAGE in console_path.read_text(errors="replace")

    wait_until(lambda: process.poll() is not None or marker_path.exists() or has_stalled(),
               f"the boot in {console_path}", math.inf)
    if process.poll() is not None and not marker_path.exists():
        raise LabError(f"QEMU exited with status {process.returncode}; {console_path} ends with: "
                       + console_path.read_text(errors="replace")[-200:])
    return marker_path.exists()


@contextlib.contextmanager
def boot_guest(kernel_name, command, shared_directory, namespace, cards=(), cpu_count=2):
    """Yield a socket connected to the standard streams of `command`. The taps of `cards` are in `namespace`.

    The guest powers off when `command` exits, and leaves `console.log` and `exit-status` in
    `shared_directory`. It is killed at the end of the `with` block.
    """
    (shared_directory / "job").write_text(_make_job_script(kernel_name, command, cards))
    for _ in range(MAX_BOOT_COUNT):
        (shared_directory / "booted").unlink(missing_ok=True)
        (shared_directory / "console.log").write_text("")
        with _start_qemu(kernel_name, shared_directory, namespace, cards, cpu_count) as (process, stream):
            if _wait_for_boot(process, shared_directory):
                yield stream
                return
    raise LabError(f"the guest stalled in each of {MAX_BOOT_COUNT} boots; see {shared_directory}/console.log")


@contextlib.contextmanager
def _start_qemu(kernel_name, shared_directory, namespace, cards, cpu_count):
    tools = images.fetch_tools()
    stream, guest_stream = socket.socketpair()
    qemu_command = [
        *images.get_tool_command("usr/bin/qemu-system-x86_64"), "-L", tools / "usr/share/qemu",
        "-L", tools / "usr/share/seabios", "-nodefaults", "-no-user-config", "-no-reboot", "-display", "none",
        "-accel", "tcg", "-machine", "q35", "-cpu", CPU_MODEL, "-smp", cpu_count,
        "-m", MEMORY_MIB_PER_CPU * (cpu_count + 1), "-serial", f"file:{shared_directory}/console.log",
        "-kernel", images.fetch_kernel(kernel_name) / "vmlinuz",
        "-initrd", images.build_initramfs(kernel_name), "-append", KERNEL_ARGUMENTS, "-device", "virtio-rng",
        "-virtfs", "local,mount_tag=host,path=/,security_model=none,readonly=on,multidevs=remap",
        "-virtfs", f"local,mount_tag=shared,path={shared_directory},security_model=none",
        "-chardev", f"socket,id=stream,fd={guest_stream.fileno()}", "-device", "virtio-serial",
        "-device", "virtserialport,chardev=stream,nr=1", *_make_card_arguments(cards)]
    with stream:
        with guest_stream:
            process = Process(
                namespace.wrap_command(*qemu_command), pass_fds=[guest_stream.fileno()],
                env={"PATH": os.environ["PATH"], "QEMU_MODULE_DIR": f"{tools}/usr/lib/x86_64-linux-gnu/qemu"})
        try:
            yield process, stream
        finally:
            process.stop(signal.SIGKILL)
