"""Reads a file with Kelvin's parsers, through ColumnPrinter.java."""

import json
import os
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

ROOT = Path(__file__).resolve().parents[2]
Array = NDArray[Any]


class RefusalError(Exception):
    """Kelvin refuses the file as invalid, ambiguous or unsupported."""


@dataclass(frozen=True)
class Column:
    """A coordinate or variable. Its arrays have the shape (component, *reading dimensions)."""

    source: str
    dtype: np.dtype[Any]
    packed: Array
    decoded: Array


@dataclass(frozen=True)
class Tile:
    file_format: str
    lat: Column
    lon: Column
    time: Column
    variables: list[Column]


def read_tile(path: Path, instant: str | None = None) -> Tile:
    command: list[str | Path] = [
        Path(os.environ["JAVA_HOME"]) / "bin" / "java",
        "--add-modules=jdk.incubator.vector",
        "--enable-native-access=ALL-UNNAMED",
        *("-cp", ROOT / "build" / "current" / "lib" / "*"),
        Path(__file__).with_name("ColumnPrinter.java"),
        path,
        *([instant] if instant else []),
    ]
    with tempfile.TemporaryFile() as output:
        process = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True, check=False)
        if process.returncode != 0:
            raise RuntimeError(f"ColumnPrinter exited with status {process.returncode}: {process.stderr[-2000:]}")
        output.seek(0)
        header_line = output.readline()
        header = json.loads(header_line)
        if "refusal" in header:
            raise RefusalError(header["refusal"].removeprefix(f"{path}: "))
        sources = header["sources"]
        shape = (len(sources), 2, *header["shape"])
        values: Array = np.memmap(output, ">f8", "r", len(header_line), shape) if all(shape) else np.empty(shape)
    # The three coordinates come first; the components of a variable are adjacent.
    starts = [index for index in range(len(sources)) if index <= 3 or sources[index] != sources[index - 1]]
    lat, lon, time, *variables = (
        Column(sources[start], np.dtype(header["types"][start].lower()), values[start:end, 0], values[start:end, 1])
        for start, end in zip(starts, [*starts[1:], len(sources)], strict=True)
    )
    return Tile(header["format"], lat, lon, time, variables)
