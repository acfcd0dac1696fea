"""The previous releases, from which a live fleet upgrades and to which it rolls back."""

import contextlib
import fcntl

from harness.host import REPOSITORY_ROOT
from support.processes import run_command

RELEASE_COMMIT = "05db8d3"  # 0.2.0, with cookie revision 2
LAST_RELEASE_COMMIT = "a031130"  # with cookie revision 3
RELEASE_COMMITS = (RELEASE_COMMIT, LAST_RELEASE_COMMIT)
BUILD_TIMEOUT_S = 3600


@contextlib.contextmanager
def lock_release_directory(commit):
    directory = REPOSITORY_ROOT / "build-release" / commit
    directory.mkdir(parents=True, exist_ok=True)
    with open(directory / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield directory


def get_released_sources(commit=RELEASE_COMMIT):
    """Return the directory of the release's source tree."""
    with lock_release_directory(commit) as directory:
        archive_path = directory / "source.tar"
        if not (directory / "CMakeLists.txt").exists():
            run_command("git", "-C", REPOSITORY_ROOT, "archive", "-o", archive_path, commit)
            run_command("tar", "-xf", archive_path, "-C", directory)
    return directory


def get_released_syntick(commit=RELEASE_COMMIT):
    """Return the binary, which is built once."""
    program = get_released_sources(commit) / "build/bin/syntick"
    with lock_release_directory(commit) as directory:
        if not program.exists():
            for command in ("cmake -S . -B build -G Ninja -DBUILD_TESTING=OFF",
                            "cmake --build build --target syntick"):
                run_command(*command.split(), cwd=directory, timeout_s=BUILD_TIMEOUT_S)
    return program


def build_releases():
    for commit in RELEASE_COMMITS:
        get_released_syntick(commit)
