from racks import following
from spares import Spare


def test_an_audit_that_stays_with_the_old_server_is_incomplete(start_rack, configure):
    rack = start_rack(hosts=2)
    spare = Spare(rack, configure())
    rack.back_up()
    with following(rack.top / "backup") as report:
        spare.replace("m0", "h0", "h1")
    assert report["incomplete"] == [spare.index] and report["devices"][0]["records"] > 0
