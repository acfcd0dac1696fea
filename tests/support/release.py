"""The previous release, from which a live fleet upgrades and to which it rolls back."""

import contextlib
import fcntl

from harness.host import REPOSITORY_ROOT
from support.processes import run_command

RELEASE_COMMIT = "501e901"  # 0.3.0
RELEASE_DIRECTORY = REPOSITORY_ROOT / "build-release" / RELEASE_COMMIT
BUILD_TIMEOUT_S = 3600


@contextlib.contextmanager
def lock_release_directory():
    RELEASE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with open(RELEASE_DIRECTORY / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def get_released_sources():
    """Return the directory of the release's source tree."""
    with lock_release_directory():
        archive_path = RELEASE_DIRECTORY / "source.tar"
        if not (RELEASE_DIRECTORY / "CMakeLists.txt").exists():
            run_command("git", "-C", REPOSITORY_ROOT, "archive", "-o", archive_path, RELEASE_COMMIT)
            run_command("tar", "-xf", archive_path, "-C", RELEASE_DIRECTORY)
    return RELEASE_DIRECTORY


def get_released_syntick():
    """Return the binary, which is built once."""
    program = get_released_sources() / "build/bin/syntick"
    with lock_release_directory():
        if not program.exists():
            for command in ("cmake -S . -B build -G Ninja -DBUILD_TESTING=OFF",
                            "cmake --build build --target syntick"):
                run_command(*command.split(), cwd=RELEASE_DIRECTORY, timeout_s=BUILD_TIMEOUT_S)
    return program
