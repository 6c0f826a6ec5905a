"""Polling with a timeout."""

import contextlib
import time
from collections.abc import Callable, Iterator
from contextvars import ContextVar

from kelvin.errors import KelvinError
from kelvin.query import RemoteQuery
from kelvin.transport import JsonObject

TIMEOUT_SECONDS = 120

IS_POLLING = ContextVar("IS_POLLING", default=False)
"""Whether the caller of a request repeats it, or omits its step, after an error."""


@contextlib.contextmanager
def mark_polling() -> Iterator[None]:
    token = IS_POLLING.set(True)
    try:
        yield
    finally:
        IS_POLLING.reset(token)


def wait_until(condition: Callable[[], object], timeout_seconds: float) -> bool:
    """Poll condition, and return whether it became true. A KelvinError counts as false."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            with mark_polling():
                if condition():
                    return True
        except KelvinError:
            pass
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)


def wait_for(condition: Callable[[], object], description: str) -> None:
    assert wait_until(condition, TIMEOUT_SECONDS), f"timed out waiting until {description}"


def wait_for_query(query: RemoteQuery, timeout_seconds: float = TIMEOUT_SECONDS) -> JsonObject:
    """Return the status of query once it has ended."""
    has_ended = wait_until(lambda: query.get_status()["state"] not in ("queued", "running"), timeout_seconds)
    assert has_ended, f"the query has not ended in {timeout_seconds} s: {query.get_status()}"
    return query.get_status()
