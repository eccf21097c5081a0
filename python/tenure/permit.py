"""What `Claim.permit` returns."""

from typing import NamedTuple


class Permit(NamedTuple):
    """Lets any worker of the same host reach one block of a claim, for as long as that claim holds it."""

    block: int
    word: int
    era: int
