"""Open bugs of the commands. Each test asks for the right behaviour, and so fails."""

import pytest

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(reason="the managers' key comes from the next root at once", raises=AssertionError)
def test_commands_work_on_a_devices_machine_until_it_restarts_in_a_rotation(start_rack):
    rack = start_rack()
    rack.asks_for(1, "d0")
    rack.install("d0")
    rack.tenure("status", at="d0")
