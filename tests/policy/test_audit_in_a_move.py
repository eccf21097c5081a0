from test_two_servers import Move

from racks import following


def test_an_audit_that_stays_with_the_old_server_is_incomplete(start_rack, configure):
    rack = start_rack(hosts=2)
    move = Move(rack, configure().config["device"][0]["address"].split(":")[1])
    rack.back_up()
    with following(rack.top / "backup") as report:
        move.tell("admin", "m0", "h0", "h1")
        move.order("--from", move.old)
    assert report["incomplete"] == [0] and report["devices"][0]["records"] > 0
