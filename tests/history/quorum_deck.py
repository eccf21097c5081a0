"""Faults in which managers and devices come back with an old policy or none. It takes three managers."""

import contextlib

import nemesis

DECK = [entry for entry in nemesis.DECK if entry[0] in (nemesis.kill_worker, nemesis.reboot)]


def outlive_lost_copies(turn, *change):
    """One manager misses the change, one forgets it, and so does a device. The third comes back last."""
    absent, forgetful, last = turn.random.sample(range(3), 3)
    file = turn.managers[forgetful].disk / "policy.json"
    turn.insist("unban")  # so that every manager has caught up
    old = file.read_bytes() if file.exists() and turn.random.random() < 0.5 else None

    def down(kind, number):
        return turn.down(kind, "manager", turn.managers[number], index=number)

    with contextlib.ExitStack() as third, contextlib.ExitStack() as second:
        with down("kill", absent):
            turn.insist(*change)
            second.enter_context(down("kill", last))
            with down("wipe-disk", forgetful):
                file.write_bytes(old) if old else turn.managers[forgetful].wipe_disk()
                third.enter_context(turn.fault("wipe", "device", device=turn.index))
                turn.device.kill()
                turn.device.wipe_memory()
                turn.stage.starter.submit(turn.device.start).result()
                third.callback(turn.await_device, "wipe")
        turn.linger(0.6, 1)
    turn.linger(0.6, 1)


@nemesis.card("host", "device", "managers", deck=DECK)
def ban(turn):
    outlive_lost_copies(turn, "ban")
    turn.stage.await_status()  # so that the ban is judged, however slowly the host's workers start
    turn.insist("unban")


@nemesis.card("host", "device", "managers", deck=DECK)
def quota(turn):
    outlive_lost_copies(turn, "quota", turn.stage.pool_blocks // 8)
    turn.insist("quota")


def play(stage, seconds):
    nemesis.play(stage, seconds, DECK)
