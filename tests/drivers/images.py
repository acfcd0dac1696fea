"""Downloads QEMU and Debian's kernels into a cache directory. Nothing is installed on the host."""

import fcntl
import hashlib
import lzma
import os
import pathlib
import re
import shutil
import sys
import tempfile

from harness.errors import LabError
from harness.host import REPOSITORY_ROOT
from harness.processes import run_command

CACHE_DIRECTORY = pathlib.Path(os.environ.get("SYNTICK_GUEST_CACHE", REPOSITORY_ROOT / ".cache/guests"))

BASE_SUITE = "bookworm"
PACKAGE_SUITE = "trixie"  # the first whose own kernel runs the server
# Each kernel's suite and release. They are pinned, so that no upload by Debian changes a test's result.
KERNELS = {"6.12": (PACKAGE_SUITE, "6.12.117+deb13-amd64"),
           "newest": ("trixie-backports", "7.3.11+deb13-amd64")}
# The base suite's QEMU has no igb model.
TOOL_PACKAGES = ["qemu-system-x86", "busybox-static", "kmod"]
# What the initramfs needs to mount the host's file system. The guest loads other modules from there.
BOOT_MODULES = ["virtio_pci", "virtio_console", "9pnet_virtio", "9p", "overlay"]
ARCHIVE_KEYRING = "/usr/share/keyrings/debian-archive-keyring.gpg"


def _run_command(*command, **options):
    return run_command(*command, timeout_s=None, **options).stdout


def _find_debian_mirror():
    return _run_command(REPOSITORY_ROOT / "packaging/get-debian-mirror").strip()


class _PrivateApt:
    """apt with the host's mirror and proxy, but its own sources, indexes and empty package database."""

    def __init__(self, directory, *suites):
        self._archive_directory = directory / "archives"
        for path in (self._archive_directory / "partial", directory / "lists/partial", directory / "empty"):
            path.mkdir(parents=True)
        mirror = _find_debian_mirror()
        (directory / "sources.list").write_text(
            "".join(f"deb [signed-by={ARCHIVE_KEYRING}] {mirror} {suite} main\n" for suite in suites))
        (directory / "apt.conf").write_text(f"""
            Dir::Etc::SourceList "{directory}/sources.list";
            Dir::Etc::SourceParts "{directory}/empty";
            Dir::Etc::PreferencesParts "{directory}/empty";
            Dir::State "{directory}";
            Dir::State::status "/dev/null";
            Dir::Cache "{directory}";
            APT::Sandbox::User "root";
            #clear APT::Update;
            """)
        self._options = ["--config-file", directory / "apt.conf"]
        self.run_apt("apt-get", "update", "--error-on=any")

    def run_apt(self, program, *arguments):
        return _run_command(program, *self._options, *arguments, cwd=self._archive_directory)

    def extract_packages(self, output_directory):
        for path in self._archive_directory.glob("*.deb"):
            _run_command("dpkg-deb", "--extract", path, output_directory)


def _get_cached_directory(name, populate_directory):
    """Return the cache entry `name`, which `populate_directory(path, scratch_directory)` creates once."""
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    path = CACHE_DIRECTORY.resolve() / name
    with open(CACHE_DIRECTORY / f"{name}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not path.exists():
            print(f"Preparing {path}", file=sys.stderr)
            with tempfile.TemporaryDirectory(dir=path.parent) as scratch_name:
                new_path = pathlib.Path(scratch_name, "entry")
                new_path.mkdir()
                populate_directory(new_path, pathlib.Path(scratch_name))
                new_path.rename(path)
    return path


def fetch_tools():
    """Return a directory that holds TOOL_PACKAGES and all of their dependencies."""
    def populate_directory(path, scratch_directory):
        suite = f"{BASE_SUITE}-backports"
        apt = _PrivateApt(scratch_directory, BASE_SUITE, suite)
        apt.run_apt("apt-get", "install", "--download-only", "--yes", "--no-install-recommends",
                    "--target-release", suite, *TOOL_PACKAGES)
        apt.extract_packages(path)
        (path / "depmod").symlink_to(next(path.glob("**/bin/kmod")).relative_to(path))
        (path / "modprobe").symlink_to("depmod")

    return _get_cached_directory("tools", populate_directory)


def get_tool_command(relative_path):
    """The command line of a downloaded program, with the downloaded loader and libraries."""
    tools = fetch_tools()
    library_directories = [tools / prefix / "x86_64-linux-gnu" for prefix in ("lib", "usr/lib")]
    return [library_directories[0] / "ld-linux-x86-64.so.2", "--library-path",
            ":".join(map(str, library_directories)), tools / relative_path]


def fetch_kernel(name):
    """Return a directory with `vmlinuz` and `lib/modules` of the kernel `name`, a key of KERNELS."""
    suite, release = KERNELS[name]

    def populate_directory(path, scratch_directory):
        apt = _PrivateApt(scratch_directory, suite)
        # Newer kernels are split into several packages.
        pattern = f"^linux-(image|base|binary|modules)-{release.replace('+', '[+]')}$"
        apt.run_apt("apt-get", "download", f'?name("{pattern}")')
        apt.extract_packages(path)
        if not any(path.glob("**/vmlinuz*")):
            raise LabError(f"{suite} no longer has Linux {release}; select another release in {__file__}")
        if not (path / "lib").exists():
            (path / "lib").symlink_to("usr/lib")
        (path / "vmlinuz").symlink_to(next(path.glob("**/vmlinuz*")).relative_to(path))
        _run_command(*get_tool_command("depmod"), "--basedir", path, release)

    return _get_cached_directory(f"linux-{release}", populate_directory)


def install_system(root, package_paths, package_names=()):
    """Create a Debian system of PACKAGE_SUITE at `root`, with systemd and the packages at `package_paths`."""
    _run_command("mmdebstrap", "--variant=apt", "--dpkgopt=force-unsafe-io",
                 *(f"--include={name}" for name in ("systemd", *package_names)),
                 *(f"--customize-hook=upload {path} /tmp/{path.name}" for path in package_paths),
                 '--customize-hook=chroot "$1" sh -c "apt-get install --yes /tmp/*.deb"',
                 "--aptopt=APT::Install-Recommends false", PACKAGE_SUITE, root, _find_debian_mirror())


def build_initramfs(kernel_name):
    """Return the path of an initramfs with `init`, busybox and BOOT_MODULES."""
    kernel, tools = fetch_kernel(kernel_name), fetch_tools()
    release = next((kernel / "lib/modules").iterdir()).name
    init_path = pathlib.Path(__file__).with_name("init")

    def populate_directory(path, root):
        busybox = shutil.copy(next(tools.glob("**/bin/busybox")), root)
        shutil.copy(init_path, root)
        dependencies = _run_command(*get_tool_command("modprobe"), "--dirname", kernel, "--set-version",
                                    release, "--config", os.devnull, "--show-depends", "--all", *BOOT_MODULES)
        names = ["busybox", "init"]
        for module in dict.fromkeys(re.findall(r"^insmod (\S+)", dependencies, re.MULTILINE)):
            names.append(f"{len(names):02}.ko")
            open_module = lzma.open if module.endswith(".xz") else open
            with open_module(module, "rb") as source:
                (root / names[-1]).write_bytes(source.read())
        _run_command(busybox, "cpio", "-o", "-H", "newc", "-F", path / "initramfs", input="\n".join(names),
                     cwd=root)

    digest = hashlib.sha256(init_path.read_bytes() + " ".join(BOOT_MODULES).encode()).hexdigest()[:12]
    return _get_cached_directory(f"initramfs-{release}-{digest}", populate_directory) / "initramfs"
