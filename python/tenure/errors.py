"""How calls fail. A bad argument is a ValueError or a TypeError instead."""


class Error(Exception):
    """The base of Tenure's errors."""

    def __str__(self) -> str:
        # Subclasses keep their details in `args` too, so that they survive pickling.
        return str(self.args[0]) if self.args else ""


class Refused(Error):
    """Nothing changed. `reason` is "full", "fragmented" or "quota", or for a give "inbox"."""

    def __init__(self, message: str, reason: str) -> None:
        super().__init__(message, reason)
        self.reason = reason


class Fenced(Error):
    """The claim is lost for good, for `cause`. The worker's next claim rejoins by itself."""

    def __init__(self, message: str, cause: str) -> None:
        super().__init__(message, cause)
        self.cause = cause


class NotOwner(Error):
    """The access touched a block that this host does not hold, or a claim that was released."""


class Unavailable(Error):
    """No answer in time. A claim holds nothing, a release goes on, and a write may land in part, even later.

    `reason` is "memory" if the device had none for a store, of which no more will then land. It is "busy"
    if a read or write was refused, with nothing sent, because it would have missed its timeout. Otherwise "".
    """

    def __init__(self, message: str = "", reason: str = "") -> None:
        super().__init__(message, reason)
        self.reason = reason
