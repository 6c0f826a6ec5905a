"""Ingests files through `kelvin ingest`, so that there is one set of file readers."""

import json
import os
import subprocess
import tempfile
import warnings
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import fields
from typing import IO

from tqdm.auto import tqdm

from kelvin.acknowledgement import Acknowledgement
from kelvin.command import build_command, build_environment, issue_warnings
from kelvin.command import find_command as find_command  # programs import it from here
from kelvin.errors import IngestError, KelvinError, create_error, parse_error
from kelvin.transport import Transport

_FAILURE_STATUSES = (1, 2, 3)
"""The exit statuses of a command that has reported every file."""


@contextmanager
def _write_path_list(paths: Sequence[str]) -> Iterator[IO[bytes]]:
    """Yield the command's standard input. As arguments, the paths of an archive would exceed the system's limit."""
    if any("\0" in path for path in paths):
        raise create_error("invalid_input", "a path contains a NUL character")
    with tempfile.TemporaryFile() as file:
        file.writelines(os.fsencode(path) + b"\0" for path in paths)
        file.seek(0)
        yield file


def _read_notes(error_output: Iterable[str], progress_bar: tqdm) -> str:
    """Return the command's notes. The progress bar shows at once why an upload waits."""
    notes = []
    for line in error_output:
        if line.startswith("waiting: "):
            progress_bar.set_postfix_str(line.strip(), refresh=False)
            progress_bar.update(0)
        else:
            notes.append(line)
    return "".join(notes)


def _warn_of_removed_values(acknowledgements: Iterable[Acknowledgement]) -> None:
    """Issue the counts of the command's summary, which `--json` omits, for the caller of the public method."""
    removed_counts: Counter[str] = Counter()
    invalid_coordinate_count = 0
    for acknowledgement in acknowledgements:
        removed_counts.update(acknowledgement.removed_by_range_counts)
        invalid_coordinate_count += acknowledgement.invalid_coordinate_count
    if invalid_coordinate_count:
        warnings.warn(f"{invalid_coordinate_count} reading(s) have no valid lat, lon or time", stacklevel=4)
    for name, count in sorted(removed_counts.items()):
        warnings.warn(f"{count} value(s) of {name} are outside its valid range", stacklevel=4)


def run_ingest(
    transport: Transport, flags: Sequence[str], dataset: str, paths: Sequence[str], progress: bool | None
) -> list[Acknowledgement]:
    command = build_command(transport, ["ingest", *flags])
    acknowledgements: list[Acknowledgement] = []
    failures: list[tuple[str, KelvinError]] = []
    crash_lines: list[str] = []  # a JVM that crashes reports that on standard output
    is_hidden = None if progress is None else not progress
    with (
        _write_path_list(paths) as path_file,
        tqdm(unit=" tiles", disable=is_hidden, delay=0.2, miniters=0, leave=False) as progress_bar,
        ThreadPoolExecutor(max_workers=1) as note_reader,
        subprocess.Popen(
            [*command, "--", dataset, "-"],
            env=build_environment(transport),
            stdin=path_file,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            encoding="utf-8",
            errors="replace",
        ) as process,
    ):
        try:
            assert process.stdout is not None
            assert process.stderr is not None
            pending_notes = note_reader.submit(_read_notes, process.stderr, progress_bar)
            for line in process.stdout:
                progress_bar.set_postfix_str("", refresh=False)
                progress_bar.update()
                if not (line.startswith("{") and line.endswith("}\n")):
                    crash_lines.append(line)
                    continue
                reply = json.loads(line)
                if "tile_id" not in reply:
                    raise parse_error(reply["error"])
                if "error" in reply:
                    failures.append((reply["tile_id"], parse_error(reply["error"])))
                else:
                    reply = {"invalid_coordinate_count": 0, "removed_by_range_counts": {}, "skipped": False} | reply
                    reply.setdefault("superseded_tile_ids", [])
                    reply["overlaps"] = {tile["tile_id"]: tile["reading_count"] for tile in reply.get("overlaps", [])}
                    acknowledgements.append(Acknowledgement(*(reply[f.name] for f in fields(Acknowledgement))))
        except BaseException:
            process.terminate()
            raise
        exit_status = process.wait()
        notes = pending_notes.result()
    if exit_status != 0 and (crash_lines or not failures or exit_status not in _FAILURE_STATUSES):
        raise KelvinError(
            f"`kelvin ingest` ended early with status {exit_status}, after {len(acknowledgements)} file(s) were saved"
            f" and {len(failures)} failed; repeat the call for the others. {''.join([*crash_lines, notes]).strip()}"
        )
    issue_warnings(notes)
    _warn_of_removed_values(acknowledgements)
    if failures:
        raise IngestError(failures, acknowledgements)
    return acknowledgements
