"""A drain without `peer`, behind a filter. tests/linux/test_draining.py has the rest."""

import pytest

from support.kernel_host import SERVICES, check_echo
from support.processes import run_syntick

pytestmark = pytest.mark.root


@pytest.mark.parametrize("mode", ["filter"])
def test_a_draining_server_resets_a_filters_new_clients_and_keeps_its_sessions(testbed):
    application = testbed.start_application()
    testbed.start_syntick()
    sessions = [testbed.connect(service) for service in SERVICES]
    for session in sessions:
        check_echo(session)
    run_syntick("server", "drain", "--timeout", 1, expected_code=1)
    for service, session in zip(SERVICES, sessions):
        with pytest.raises(ConnectionResetError):
            testbed.request_echo(service)
        check_echo(session)
    assert len(application.peers) == len(sessions)
    run_syntick("server", "resume")
    for service in SERVICES:
        testbed.request_echo(service)
