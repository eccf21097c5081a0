"""How calls fail. A bad argument is a ValueError or a TypeError instead."""


class Error(Exception):
    """The base of Tenure's errors."""

    def __str__(self) -> str:
        # Subclasses keep their details in `args` too, so that they survive pickling.
        return str(self.args[0]) if self.args else ""


class Refused(Error):
    """The claim was not granted, and nothing changed. `reason` is "full", "fragmented" or "quota"."""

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
    """No answer in time. A claim holds nothing, a release goes on, and a write may have landed in part."""
