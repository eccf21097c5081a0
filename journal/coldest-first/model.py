"""A small model of keepers that share a pool. Usage: model.py LOAD DAY PAGES_IN_A_BLOCK 'option=value,...'...

Time goes in ticks. Reports and advice each take a tick to arrive. Each row is the part of one LRU's hits in each
phase, and the blocks that changed hosts for each block's worth of pages that was stored.
"""

import collections
import sys
from dataclasses import dataclass, field
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "python" / "bench"))
from uneven_loads import DAYS, parts_of_ideal, requests_of


@dataclass
class Options:
    rule: str = "top"  # none; top: from the pool's coldest block; bottom: from the youngest victim; middle
    rank: str = "mean"  # of a block: latest, mean or harmonic use; or compact, which moves values for free
    hold: float = 0.8  # of the coldest block's age
    shed: float = 0.9
    hold_over: float = 1.1  # the youngest victim's
    shed_over: float = 1.25
    ahead: float = 2.0  # ticks of the warm keepers' growth that are kept free. With 0, refusals drive it
    memory: float = 0.0  # of a refusal, as a part of the writer's age. It is at least four ticks
    floor: float = 0.0  # the part of an even share that is never shed
    margin: float = 0.0  # the part of the pool that is kept free besides
    gain: float = 1.0
    remote: int = 1  # whether another host's read counts as a use
    ticks: int = 50  # in a turn
    hosts: int = 4
    blocks: int = 384
    turns: float = 2
    seed: int = 1


@dataclass
class Keeper:
    values: collections.OrderedDict[str, int] = field(default_factory=collections.OrderedDict)  # their blocks
    used: dict[str, float] = field(default_factory=dict)
    blocks: dict[int, set[str]] = field(default_factory=dict)
    gaps: list[int] = field(default_factory=list)
    stored: int = 0
    pace: float = 0
    refused: int = 0
    refused_at: int = -9
    share: float = 1e9
    advice: tuple[float, float] | None = None

    def oldest(self, now: float) -> float:
        return now - self.used[next(iter(self.values))] if self.values else 0

    def evict(self, key: str) -> None:
        block = self.values.pop(key)
        del self.used[key]
        self.blocks[block].remove(key)
        self.gaps.append(block)

    def ages(self, rank: str, now: float, size: int) -> list[tuple[float, int]]:
        def age(keys: set[str]) -> float:
            ages = [now - self.used[key] for key in keys] + [self.oldest(now)] * (size - len(keys))
            if rank == "harmonic":
                return size / sum(1 / (each + 0.1) for each in ages) - 0.1
            return min(ages) if rank == "latest" else max(ages) if rank == "compact" else sum(ages) / size

        return sorted(((age(keys), block) for block, keys in self.blocks.items()), reverse=True)

    def release(self, block: int, compacts: bool) -> None:
        while compacts and self.blocks[block]:
            elsewhere = [gap for gap in self.gaps if gap != block]
            if not elsewhere:
                self.evict(next(iter(self.values)))
                continue
            key = self.blocks[block].pop()
            self.gaps.remove(elsewhere[0])
            self.values[key] = elsewhere[0]
            self.blocks[elsewhere[0]].add(key)
        for key in [*self.blocks[block]]:
            self.evict(key)
        del self.blocks[block]
        self.gaps = [gap for gap in self.gaps if gap != block]


def advise(o: Options, reports: list[tuple[float, float, float, int]], free: int) -> list[tuple[float, float] | None]:
    youngest = min((victim for victim, _, pace, _ in reports if pace > 0), default=None)
    if o.rule == "none" or youngest is None:
        return [None] * len(reports)
    oldest = max(block for _, block, _, _ in reports)
    top = {"top": oldest, "bottom": 0, "middle": (oldest * youngest) ** 0.5}[o.rule]
    hold, shed = max(top * o.hold, youngest * o.hold_over), max(top * o.shed, youngest * o.shed_over)
    spare = free - o.margin * o.blocks - o.ahead * sum(pace for victim, _, pace, _ in reports if victim <= hold)
    if o.ahead == 0:
        spare = -o.gain * sum(pace for victim, _, pace, _ in reports if victim <= hold)
    bearers = [victim > hold if spare > 0 else block > shed for victim, block, _, _ in reports]
    theirs = sum(report[3] for report, bears in zip(reports, bearers) if bears)
    return [
        (hold, held + (spare * held / theirs if bears else 0)) if victim > hold else None
        for (victim, _, _, held), bears in zip(reports, bearers)
    ]


def level(demands: list[float], capacity: float) -> float:
    for index, demand in enumerate(sorted(demands)):
        if demand * (len(demands) - index) > capacity:
            return capacity / (len(demands) - index)
        capacity -= demand
    return 1e9


def play(load: str, day: str, size: int, o: Options) -> str:
    requests = requests_of(load, DAYS[day], o.hosts, o.blocks * size, o.turns, o.seed)
    keepers = [Keeper() for _ in range(o.hosts)]
    free, tick, moved, stored, hits = [*range(o.blocks)], 0, 0, 0, []
    advice, shares = [None] * o.hosts, [1e9] * o.hosts
    for number, request in enumerate(requests):
        now = request.at + number * 1e-9
        while tick < now * o.ticks:
            tick += 1
            reports, demands = [], []
            for keeper, told, share in zip(keepers, advice, shares):
                keeper.advice, keeper.share = told, share
                ages = keeper.ages(o.rank, now, size) if o.rule != "none" or len(keeper.blocks) > share else []
                while ages and (len(ages) > share + 1 or (told and len(ages) > told[1] and ages[0][0] > told[0])):
                    free.append(ages.pop(0)[1])
                    keeper.release(free[-1], o.rank == "compact")
                    moved += 1
                window = max(4, o.memory * keeper.oldest(now) * o.ticks)
                keeper.pace += (keeper.stored / size - keeper.pace) * 2 / window
                keeper.pace *= keeper.pace > 0.1 / window
                keeper.refused_at = tick if keeper.refused else keeper.refused_at
                pace = keeper.pace if o.ahead > 0 or tick < keeper.refused_at + window else 0
                sheds = ages and len(ages) > o.floor * o.blocks / o.hosts
                reports.append((keeper.oldest(now), ages[0][0] if sheds else 0, pace, len(keeper.blocks)))
                demands.append(len(keeper.blocks) + 2 * keeper.refused / size)
                keeper.stored = keeper.refused = 0
            advice = advise(o, reports, len(free))
            shares = [level(demands, o.blocks)] * o.hosts
        own, run = keepers[request.host], 0
        for key in request.keys:
            if not any(key in keeper.values for keeper in keepers):
                break
            run += 1
        hits.append(run)
        for key in reversed(request.keys[run:]):
            if key in own.values:
                own.evict(key)
            own.stored += 1
            stored += 1
            if not own.gaps:
                holds = own.advice and len(own.blocks) >= own.advice[1] and own.oldest(now) > own.advice[0]
                if not holds and free and len(own.blocks) < own.share:
                    own.blocks[free[-1]] = set()
                    own.gaps = [free.pop()] * size
                else:
                    own.refused += not holds
                    if not own.values:
                        continue
                    own.evict(next(iter(own.values)))
            own.values[key], own.used[key] = own.gaps.pop(), now
            own.blocks[own.values[key]].add(key)
        for key in reversed(request.keys[:run]):
            holder = own if key in own.values else next((each for each in keepers if key in each.values), None)
            if holder and (o.remote or holder is own):
                holder.values.move_to_end(key)
                holder.used[key] = now
    parts = parts_of_ideal(requests, hits)
    return " ".join(f"{100 * part:5.1f}" for part in parts) + f"  moved {moved * size / stored:.2f}"


if __name__ == "__main__":
    for text in sys.argv[4:]:
        given = dict(pair.split("=") for pair in text.split(",") if pair)
        options = Options(**{name: type(getattr(Options, name))(value) for name, value in given.items()})
        print(Path(sys.argv[1]).stem[:9], *sys.argv[2:4], f"{text:28}", play(*sys.argv[1:3], int(sys.argv[3]), options), flush=True)
