"""The load generator: concurrent queries, and continuous ingest with replaces, deletes and delayed retries."""

import contextlib
import functools
import threading
import time
import traceback
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from random import Random

from clusters.waiting import wait_until

from faults import model
from faults.history import Event, History, get_time
from faults.session import Session, Target

QUERY_CLIENT_COUNT = 12
RELEASE_TIMEOUT_SECONDS = 120

_WRITER_COUNT = 4
_EXTRA_WRITER_COUNT = 8
_WRITE_INTERVAL_SECONDS = 0.3
_COMMAND_INTERVAL_SECONDS = 10
_RESULT_HOLD_SECONDS = 8
_BURST_QUERY_COUNT = 4
_STATUS_LAG_SECONDS = 2


def ingest_base_tiles(
    session: Session,
    snapshot_retention_seconds: float | None,
    workload: str = "default",
    max_feature_level: int | None = None,
) -> None:
    """Begin a history."""
    target = session.target
    fields = {"dataset": target.dataset, "snapshot_retention_seconds": snapshot_retention_seconds, "workload": workload}
    target.history.record_event("setup", get_time(), **fields, max_feature_level=max_feature_level)
    for content in range(model.BASE_CONTENT_COUNT):
        _ingest_tile(session, f"base-{content}", content)


def ingest_extra_tiles(target: Target, dataset_name: str) -> None:
    """Add the tiles of model.EXTRA_CONTENTS[dataset_name]."""
    contents = model.EXTRA_CONTENTS[dataset_name]

    def ingest_share(writer_index: int) -> None:
        session = Session(target, Random(writer_index))
        for index in range(writer_index, len(contents), _EXTRA_WRITER_COUNT):
            _ingest_tile(session, f"extra-{index}", contents[index])

    with ThreadPoolExecutor(_EXTRA_WRITER_COUNT) as executor:
        list(executor.map(ingest_share, range(_EXTRA_WRITER_COUNT)))


def _ingest_tile(session: Session, tile_id: str, content: int) -> None:
    if error := session.put_tile(tile_id, content).get("error"):
        raise RuntimeError(f"the upload of content {content} as {tile_id} failed: {error}")


@contextlib.contextmanager
def run_threads(history: History, functions: list[Callable[[threading.Event], None]]) -> Iterator[None]:
    """Run each function on a thread. At exit, set the event that they receive and wait for them."""
    stop = threading.Event()

    def run_function(function: Callable[[threading.Event], None]) -> None:
        try:
            function(stop)
        except Exception:
            history.record_failure("exception", traceback.format_exc())

    threads = [threading.Thread(target=run_function, args=[function], daemon=True) for function in functions]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop.set()
    for thread in threads:
        thread.join()


def run_load(
    target: Target, seed: int, query_client_count: int = QUERY_CLIENT_COUNT, dataset_name: str = "default"
) -> contextlib.AbstractContextManager[None]:
    """Run the load during a with block. Client 0 of each kind uses the command line, the others HTTP."""
    readers = [QueryClient(Session(target, Random(f"{seed} query {i}")), i) for i in range(query_client_count)]
    writers = [Writer(Session(target, Random(f"{seed} write {i}")), i) for i in range(_WRITER_COUNT)]
    functions: list[Callable[[threading.Event], None]] = [reader.run_queries for reader in readers]
    if dataset_name == "large":
        functions.append(functools.partial(_run_bursts, Session(target, Random(f"{seed} burst"))))
    if target.is_compacted:
        functions.append(functools.partial(run_compactions, Session(target, Random(f"{seed} compaction"))))
    return run_threads(target.history, functions + [writer.run_writes for writer in writers])


def run_compactions(session: Session, stop: threading.Event) -> None:
    while not stop.wait(_WRITE_INTERVAL_SECONDS):
        session.compact_dataset()


def _run_bursts(session: Session, stop: threading.Event) -> None:
    """Submit queries that can share scans at the same time, and cancel one of every other burst."""
    random = session.random
    while not stop.wait(0.1):
        shapes = random.choices(model.OVERLAPPING_SHAPES, k=_BURST_QUERY_COUNT)
        submits = [session.submit_query(shape, random.choice(("auto", "replicated"))) for shape in shapes]
        submits = [submit for submit in submits if "error" not in submit]
        if submits and random.random() < 0.5:
            cancelled_submit = submits.pop(random.randrange(len(submits)))
            time.sleep(random.uniform(0, 1))
            session.release_query(cancelled_submit["query_id"])
            session.fetch_outcome(cancelled_submit, is_cancelled=True)
        for submit in submits:
            session.fetch_outcome(submit)
            session.release_query(submit["query_id"])


def record_final_state(session: Session, find_files: Callable[[], list[str]] = list) -> None:
    """End a history with the tiles, two more results, and whatever is still held after RELEASE_TIMEOUT_SECONDS."""
    session.run_query()
    stats = Session(session.target, session.random, uses_cache=False).run_query().get("stats", {})
    if stats.get("bytes_cached") or stats.get("bytes_reused"):
        session.target.history.record_failure("completeness", f"the last query has not read every tile: {stats}")
    start = get_time()
    time.sleep(_STATUS_LAG_SECONDS)  # until then, the status can be from before the query
    timeout_seconds = RELEASE_TIMEOUT_SECONDS - _STATUS_LAG_SECONDS
    wait_until(lambda: not (_find_held_resources(session) or find_files()), timeout_seconds)
    session.target.history.record_event("release", start, held=_find_held_resources(session) + find_files())
    session.record_listing()


def _find_held_resources(session: Session) -> list[str]:
    status = session.client.get_cluster_status()
    held = [
        f"{node['id']} has {name} {node[name]}"
        for node in status["nodes"]
        if node["role"] == "compute" and node["state"] != "dead"
        for name in ("reserved_bytes", "query_count", "stored_bytes")
        if node[name]
    ]
    for state in ("queued", "running"):
        queries = session.transport.request_json("GET", f"/v1/queries?state={state}")["queries"]
        held += [f"query {query['query_id']} is {state}" for query in queries]
    if tile_count := status["under_replicated_tile_count"]:
        held.append(f"{tile_count} tiles are under-replicated")
    return held


class QueryClient:
    """Runs one query after another. It cancels some, repeats some, and reads some results again later."""

    def __init__(self, session: Session, index: int) -> None:
        self._session = session
        self._uses_command = index == 0
        self._held_submits: deque[Event] = deque()
        self._last_version: int | None = None

    def run_queries(self, stop: threading.Event) -> None:
        random = self._session.random
        while not stop.is_set():
            shape = random.choices(list(model.SHAPES), [shape.weight for shape in model.SHAPES.values()])[0]
            strategy = random.choice(model.SHAPES[shape].strategies)
            if self._uses_command:
                self._session.run_query_command(shape, strategy)
            else:
                self._run_query(shape, strategy)
            self._reread_results(get_time() - _RESULT_HOLD_SECONDS)
        self._reread_results(get_time())

    def _run_query(self, shape: str, strategy: str) -> None:
        session, random = self._session, self._session.random
        version = self._last_version if random.random() < 0.1 else None
        submit = session.submit_query(shape, strategy, version)
        if "error" in submit:
            time.sleep(0.1)
            return
        self._last_version = submit["snapshot_version"]
        if random.random() < 0.2:
            session.submit_query(shape, strategy, version, submit["key"])
        if random.random() < 0.2:
            session.has_output(submit["query_id"])
        if random.random() < 0.1:
            time.sleep(random.uniform(0, 2))
            session.release_query(submit["query_id"])
            session.fetch_outcome(submit, is_cancelled=True)
            return
        outcome = session.fetch_outcome(submit)
        if "error" not in outcome and shape != "passes" and random.random() < 0.25:
            self._held_submits.append(submit | {"end": get_time()})
        else:
            session.release_query(submit["query_id"])

    def _reread_results(self, latest_end: float) -> None:
        while self._held_submits and self._held_submits[0]["end"] <= latest_end:
            submit = self._held_submits.popleft()
            self._session.fetch_outcome(submit, is_lazy=submit["shape"] == "median")
            self._session.release_query(submit["query_id"])


class Writer:
    """The only client that changes its tiles, so that each reply follows from the earlier ones."""

    def __init__(self, session: Session, index: int) -> None:
        self._session = session
        self._uses_command = index == 0
        self._tile_indices = range(index, model.MUTABLE_TILE_COUNT, _WRITER_COUNT)
        self._effective_writes: deque[Event] = deque(maxlen=100)

    def run_writes(self, stop: threading.Event) -> None:
        session, random = self._session, self._session.random
        while not stop.wait(_COMMAND_INTERVAL_SECONDS if self._uses_command else _WRITE_INTERVAL_SECONDS):
            tile_index = random.choice(self._tile_indices)
            tile_id = f"mutable-{tile_index}"
            first_content = model.BASE_CONTENT_COUNT + tile_index * model.CONTENTS_PER_TILE
            content = first_content + random.randrange(model.CONTENTS_PER_TILE)
            draw = random.random()
            if self._uses_command:
                session.run_ingest_command(tile_id, content, replace=draw < 0.8)
            elif draw < 0.15 and self._effective_writes:
                session.retry_write(random.choice(self._effective_writes))
            else:
                write = session.delete_tile(tile_id) if draw < 0.3 else session.put_tile(tile_id, content, draw < 0.85)
                if "version" in write and write["version"] > write["base_version"]:
                    self._effective_writes.append(write)
