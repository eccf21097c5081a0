"""Sets of moments."""

import bisect
import itertools
import math


class Spans:
    def __init__(self, pairs=()):
        self.pairs = []
        for start, end in sorted(pairs):
            if self.pairs and start <= self.pairs[-1][1]:
                self.pairs[-1][1] = max(end, self.pairs[-1][1])
            else:
                self.pairs.append([start, end])
        self.ends = [end for _, end in self.pairs]

    def __iter__(self):
        return map(tuple, self.pairs)

    def __or__(self, other):
        return Spans([*self, *other])

    def __and__(self, other):
        return Spans(piece for start, end in self for piece in other.between(start, end))

    def __invert__(self):
        edges = [-math.inf, *itertools.chain.from_iterable(self.pairs), math.inf]
        return Spans(zip(edges[::2], edges[1::2], strict=True))

    def onward(self, moment):
        return (self.pairs[index] for index in range(bisect.bisect_left(self.ends, moment), len(self.pairs)))

    def between(self, start, end):
        pairs = itertools.takewhile(lambda pair: pair[0] <= end, self.onward(start))
        return [(max(start, first), min(end, last)) for first, last in pairs]

    def touches(self, start, end):
        index = bisect.bisect_left(self.ends, start)
        return index < len(self.pairs) and self.pairs[index][0] <= end

    def measure(self, start, end):
        return sum(last - first for first, last in self.between(start, end))

    def extended(self, seconds):
        return Spans((start, end + seconds) for start, end in self)

    def after(self, moment, seconds):
        """When that many seconds outside these spans have passed."""
        for start, end in self.onward(moment):
            if start >= moment + seconds:
                break
            seconds -= max(0, start - moment)
            moment = max(moment, end)
        return moment + seconds
