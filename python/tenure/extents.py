"""What `Fabric` returns. Block numbers are pool-wide, and times are in seconds."""

from typing import NamedTuple


class Extent(NamedTuple):
    head: int
    device: int
    id: str  # empty for a hand-over
    tag: str
    accepted: bool
    blocks: int  # offered; once accepted, still held
    ranges: list[range]  # as offered, in order
    time_left: float


class PendingRelease(NamedTuple):
    head: int
    device: int
    kind: str  # "tag", "range", "amount" or "defragment"
    tag: str
    range: range
    outstanding: int  # blocks
    time_left: float


class Listing(NamedTuple):
    extents: list[Extent]
    releases: list[PendingRelease]
    unreached: list[int]  # devices
