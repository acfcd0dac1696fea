import pytest

from drivers.testbed import GuestTestbed


@pytest.fixture
def boot_testbed(tmp_path):
    """A function that takes a kernel's name, a key of LINK_CARDS and the guest's role."""
    with GuestTestbed(tmp_path) as testbed:
        yield testbed.start_machines
    for path in sorted(tmp_path.glob("*.log")):
        print(f"--- {path}", *path.read_text(errors="replace").splitlines()[-15:], sep="\n")
