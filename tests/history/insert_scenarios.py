"""The scenarios of caches that keep a pool full."""

import time

import nemesis
import upkeep
from copies import COPIES, clone_host, roll_device_back
from insert_load import EASE, PERIOD
from nemesis import PAST_SILENCE, Turn
from scenarios import BrimStage, hold_up_releases
from tape import now

TAKER = 1  # the head whose workers both have a reserve
AMID_INSERTS = [(hold_up_releases, ())] * 4 + COPIES


class InsertStage(BrimStage):
    def __init__(self, cluster, out, seed, weights=()):
        super().__init__(cluster, out, seed)
        self.origin = now() + 1
        self.more_options = {"origin": self.origin, "pace": 0.004}
        self.weigh(weights)

    def sleep_until(self, phase):
        time.sleep((self.origin + phase - now()) % PERIOD)


def outsleep_a_fence(turn):
    turn.head, turn.agent = TAKER, turn.stage.cluster.agents[TAKER]
    with turn.paused("host", turn.host_processes(), head=turn.head):
        time.sleep(PAST_SILENCE)


def silence_a_device(turn):
    with turn.paused("device", [turn.device.process], device=turn.index):
        time.sleep(2)


def ask_the_reserves(turn):
    words = "extent", "release", "--head", TAKER, "--size", "512MiB", "--deadline", "3s"
    time.sleep(2)
    turn.stage.tape.call(
        "ask_by_size", lambda: turn.stage.command(*words).check_returncode(), to=TAKER, lifetime=3.0
    )
    time.sleep(3)


def play_in_turn(stage, seed, *plays):
    """One at a time, so that nothing excuses them."""
    for number, play in enumerate(plays):
        play(Turn(stage, f"{seed} {number}"))
        time.sleep(1.5)


def play_briefly(stage, _seconds):
    time.sleep(EASE + 2)
    play_in_turn(stage, stage.seed, silence_a_device, roll_device_back, clone_host)


def stall_a_device(turn):
    with turn.paused("device", [turn.device.process], device=turn.index):
        time.sleep(0.005 * 400 ** turn.random.random())  # up to 2 s


def restart_a_slow_device(turn):
    """One slow answer makes the workers more patient with it."""
    with turn.paused("device", [turn.device.process], device=turn.index):
        time.sleep(0.02)
    time.sleep(0.1)
    nemesis.restart_device(turn)


def play_brief_outages(stage, seconds):
    """One at a time, in the part of each period when every cache wants all that it can get."""
    for period in range(round(seconds / PERIOD)):
        stage.sleep_until(3 * EASE)
        play_in_turn(stage, f"{stage.seed} {period}", *[restart_a_slow_device, stall_a_device] * 3)


def play_inserts(stage, seconds):
    """A period of calm, one of single faults, and then the deck until the next calm."""
    plays = [
        ask_the_reserves,
        silence_a_device,
        outsleep_a_fence,
        silence_a_device,
        roll_device_back,
        lambda turn: clone_host(turn, stage.outlast),
    ]
    plays += [upkeep.drain_and_undrain] * (len(stage.serving) > 1)
    time.sleep(PERIOD + 2 * EASE)
    play_in_turn(stage, stage.seed, *plays)
    nemesis.play(stage, seconds, nemesis.DECK + AMID_INSERTS)
    stage.sleep_until(0)
    time.sleep(PERIOD - 1)
