"""What a check yields about one call. Any other breach is a plain line."""

from dataclasses import dataclass
from math import inf

from .record import Call


def describe(call):
    return f"{call.manner} {call.node} [{call.phone}] dialled at {call.dialled:.3f}, on {call.backend or call.offers}"


@dataclass
class Breach:
    """The call's story is told from `start` to `end`."""

    call: Call
    what: str
    start: float = 0
    end: float = inf

    def __str__(self):
        return f"{describe(self.call)}: {self.what}"
