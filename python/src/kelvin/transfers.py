"""Spreads a download's connections over the hosts that have its slices."""

import threading
from collections import Counter, deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor


class TransferQueue:
    """Gives each connection to the host with the fewest running transfers, and to equal hosts in turn."""

    def __init__(self, connection_count: int) -> None:
        self._workers = ThreadPoolExecutor(connection_count)
        self._lock = threading.Lock()
        self._transfers_by_host: dict[str, deque[tuple[Callable[[], None], Future[None]]]] = {}
        self._running_counts: Counter[str] = Counter()
        self._unstarted_count = 0

    def add_transfer(self, host: str, transfer: Callable[[], None]) -> Future[None]:
        future: Future[None] = Future()
        with self._lock:
            self._transfers_by_host.setdefault(host, deque()).append((transfer, future))
        self._unstarted_count += 1
        return future

    def start_transfers(self) -> None:
        """Let the transfers run that this thread has added, so that the first are chosen from all of them."""
        for _ in range(self._unstarted_count):
            self._workers.submit(self._run_transfer)
        self._unstarted_count = 0

    def close(self) -> None:
        """Drop the transfers that are not running, whose futures then never complete."""
        self._workers.shutdown(wait=False, cancel_futures=True)

    def _run_transfer(self) -> None:
        with self._lock:
            host = min(self._transfers_by_host, key=self._running_counts.__getitem__)
            transfers = self._transfers_by_host.pop(host)
            transfer, future = transfers.popleft()
            if transfers:
                self._transfers_by_host[host] = transfers
            self._running_counts[host] += 1
        try:
            transfer()
        except BaseException as failure:
            future.set_exception(failure)
        else:
            future.set_result(None)
        finally:
            with self._lock:
                self._running_counts[host] -= 1
