"""Draws the table that `tenure-bench --map` wrote: a square for each segment, shaded by how full it is.

Usage: draw_pool.py MAP.csv SEGMENTS > pool.svg
"""

import csv
import sys
from collections import defaultdict
from pathlib import Path

SEGMENT = 512
COLUMNS = 128
SIDE = 7
LEGEND = {
    "#ffffff": "empty",
    "#c6dbef": "under 75% full",
    "#6baed6": "75 to 90%",
    "#2171b5": "over 90%",
    "#e6803a": "one owner's, whole",
}


def runs_by_segment(path: Path) -> dict[int, list[int]]:
    """The length of each run of blocks with one owner."""
    runs: dict[int, list[int]] = defaultdict(list)
    with path.open(newline="") as file:
        for row in csv.DictReader(file):
            block, end = int(row["first_block"]), int(row["first_block"]) + int(row["blocks"])
            while block < end:
                length = min(end - block, SEGMENT - block % SEGMENT)
                runs[block // SEGMENT].append(length)
                block += length
    return runs


def colour_of(runs: list[int]) -> str:
    share = sum(runs) / SEGMENT
    level = 4 if runs == [SEGMENT] else (share > 0) + (share >= 0.75) + (share > 0.9)
    return list(LEGEND)[level]


def draw(runs: dict[int, list[int]], segments: int) -> str:
    height = -(-segments // COLUMNS) * SIDE
    squares: dict[str, list[str]] = defaultdict(list)
    for segment in range(segments):
        x, y = segment % COLUMNS * SIDE, segment // COLUMNS * SIDE
        squares[colour_of(runs[segment])].append(f"M{x} {y}h6v6h-6z")
    parts = ['<rect width="100%" height="100%" fill="#e8e8e8"/>']
    for index, (colour, meaning) in enumerate(LEGEND.items()):
        x = index * COLUMNS * SIDE // len(LEGEND) + 4
        parts.append(f'<path fill="{colour}" d="{"".join(squares[colour])}M{x} {height + 8}h12v12h-12z"/>')
        parts.append(f'<text x="{x + 17}" y="{height + 19}">{meaning}: {len(squares[colour])}</text>')
    size = f'width="{COLUMNS * SIDE}" height="{height + 28}"'
    head = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">'
    return "\n".join([head, *parts, "</svg>"])


if __name__ == "__main__":
    print(draw(runs_by_segment(Path(sys.argv[1])), int(sys.argv[2])))
