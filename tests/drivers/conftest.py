import contextlib

import pytest

from drivers.testbed import Testbed


@pytest.fixture
def boot_testbed(tmp_path):
    """A function that takes a kernel's name, a key of LINK_CARDS and the guest's role."""
    with contextlib.ExitStack() as exit_stack:
        yield lambda *arguments: Testbed(exit_stack, tmp_path, *arguments)
    for path in sorted(tmp_path.glob("*.log")):
        print(f"--- {path}", *path.read_text(errors="replace").splitlines()[-15:], sep="\n")
