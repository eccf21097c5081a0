"""A program's cache of claims, which evicts the oldest."""

import collections
import contextlib

import tenure


class Evicting(collections.deque):
    """A worker's claims, oldest first."""

    def __init__(self, worker, claims=()):
        super().__init__(claims)
        self.worker = worker

    def oldest(self):
        return self.popleft() if self else None

    def put(self, blocks):
        with contextlib.suppress(tenure.Refused, tenure.Unavailable):
            self.append(self.worker.claim(blocks, evict=self.oldest))

    def blocks(self):
        return sum(len(claim.blocks) for claim in self)
