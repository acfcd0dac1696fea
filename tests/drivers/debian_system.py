"""Debian 13's systemd on a guest."""

from drivers.images import PACKAGE_SUITE
from drivers.machine import START_TIMEOUT_S
from harness.host import REPOSITORY_ROOT
from support.waiting import wait_until


def find_package(name="syntick"):
    """`make package-trixie` builds it."""
    package_path, = (REPOSITORY_ROOT / "dist" / PACKAGE_SUITE).glob(f"{name}_*.deb")
    return package_path


class DebianSystem:
    """systemd in namespaces of its own, apart from the network, on a guest that has booted already."""

    def __init__(self, machine, root, target="basic.target"):
        self._machine = machine
        machine.run_command("chmod", "666", "/dev/net/tun")  # as udev does
        self.init = machine.start_process(
            "systemd", "unshare", "--pid", "--fork", "--mount", "sh", "-c",
            'mount --bind "$0" "$0" && mount --rbind /dev "$0/dev" && cd "$0" && pivot_root . mnt && '
            "mount -t sysfs -o ro sysfs /sys && "  # so that networkd does not wait for udev
            f"container=other exec /usr/lib/systemd/systemd --unit={target}", root)
        self._process_id = wait_until(
            lambda: machine.run_command("pidof", "-s", "systemd", expected_code=None).strip(),
            "systemd to start", timeout_s=START_TIMEOUT_S)
        wait_until(lambda: self.run_command("systemctl", "is-active", target, expected_code=None)
                   == "active\n", "the system to boot", timeout_s=START_TIMEOUT_S)

    def run_command(self, *command, **options):
        return self._machine.run_command("nsenter", "--target", self._process_id, "--mount", "--pid",
                                         *command, **options)

    def shut_down(self):
        self._machine.run_command("kill", "-KILL", self._process_id)  # which ends its PID namespace
        wait_until(lambda: self.init.get_exit_code() is not None, "systemd's end", timeout_s=START_TIMEOUT_S)

    def install_file(self, path, text):
        self.run_command("install", "--group=syntick", "--mode=640", "/dev/stdin", path, standard_input=text)
