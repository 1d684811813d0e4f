"""Why a call did not succeed."""

from typing import Any


class Error(Exception):
    """Any of the others."""


class NoAnswer(Error):
    """The peer is not running, or the connection broke."""


class Refused(Error):
    """The peer answered, and said no. `code` is one of those in the API's manual, such as "read-only"."""

    def __init__(self, problem: dict[str, Any]) -> None:
        super().__init__(problem["detail"])
        self.code: str = problem["code"]
        self.status: int = problem["status"]
        self.maybe_saved_before: bool = problem.get("maybe_saved_before", False)


class InDoubt(Error):
    """Nobody can say whether `text` was saved. To append it again could double it, so show it to a person."""

    def __init__(self, text: str, cause: Error) -> None:
        super().__init__(f"{text!r} may or may not be saved: {cause}")
        self.text = text


def may_pass(error: Error) -> bool:
    """Whether the same request may succeed later."""
    return not isinstance(error, Refused) or error.status >= 500
