"""A refusal that arises inside the analyst's code. It stands even if that code catches it, or drops it in a thread."""

from typing import NoReturn

_messages: list[str] = []


class Refused(BaseException):
    """`except Exception` does not catch it, so most callbacks end at once."""


def refuse(message: str) -> NoReturn:
    _messages.append(message)
    raise Refused(message)


def raise_if_refused() -> None:
    """Call it before anything that the analyst's code has returned is used."""
    if _messages:
        raise Refused(_messages[0])
