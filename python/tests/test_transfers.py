"""The order in which a download's connections take the transfers of several hosts."""

import threading
from functools import partial

import pytest

from kelvin.transfers import TransferQueue


def test_stalled_host_holds_only_its_share_of_the_connections() -> None:
    queue, is_released = TransferQueue(2), threading.Event()
    finished_indices: list[int] = []
    stalled = [queue.add_transfer("stalled", partial(is_released.wait, 30)) for _ in range(3)]
    others = [queue.add_transfer("healthy", partial(finished_indices.append, index)) for index in range(5)]
    queue.start_transfers()
    try:
        others[-1].result(20)
        assert finished_indices == list(range(5))
        assert not any(transfer.done() for transfer in stalled)
    finally:
        is_released.set()
        queue.close()


def test_future_has_the_error_of_its_transfer() -> None:
    queue = TransferQueue(1)
    transfer = queue.add_transfer("host", partial(int, "text"))
    queue.start_transfers()
    with pytest.raises(ValueError, match="text"):
        transfer.result(20)
    queue.close()
