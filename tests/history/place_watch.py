"""Which places a device keeps for runs. Its log shows only when, so this reads its memory file."""

import struct
import threading

from tape import now

LOOK = 0.002
BLIND = 0.02  # between two looks, in which a place may have come and gone
PAGE = 4096
CLEARINGS = struct.Struct("<1016xQ816x15Q")  # in the header's page


def places_in(memory):
    """The first group and the groups of each, by docs/formats/memory.md. None if the file cannot say."""
    try:
        with memory.open("rb", buffering=0) as file:
            (blocks,) = struct.unpack_from("<Q", file.read(40), 32)
            file.seek(11 * PAGE + -(-blocks // PAGE) * PAGE)
            words = CLEARINGS.unpack(file.read(CLEARINGS.size))
    except (FileNotFoundError, struct.error):
        return None
    return {(word % (1 << 21), (word >> 21) % (1 << 12)) for word in words}


class PlaceWatch:
    def __init__(self, memory):
        self.seen = []  # [since, until, place], where a place of None is unknown
        self.over = threading.Event()
        threading.Thread(target=self.watch, args=[memory], daemon=True).start()

    def watch(self, memory):
        since, standing = now(), {}
        while not self.over.wait(LOOK):
            began, places, until = now(), places_in(memory), now()
            places = places if places and until - since < BLIND else {None}
            new = {place: [since, until, place] for place in places - standing.keys()}
            self.seen += new.values()
            standing = new | {place: standing[place] for place in places & standing.keys()}
            for span in standing.values():
                span[1] = until
            since = began
