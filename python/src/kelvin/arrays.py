"""Assembles a result in memory from its Zarr objects.

Copying chunks straight into NumPy arrays is several times as fast as reading them through a Zarr store.
"""

import itertools
import json
import math
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numcodecs
import numpy as np
import xarray as xr

from kelvin.packs import Content
from kelvin.transport import JsonObject

_CHUNK_SEPARATOR = "/c."
_FILL_BYTES_PER_THREAD = 16 << 20
_MAX_FILL_THREAD_COUNT = 8

ChunkIndex = tuple[int, ...]


class _ChunkedArray:
    """One array. Each cell is written once: from its chunk, or at the end with the fill value."""

    def __init__(self, metadata: JsonObject) -> None:
        self._chunk_shape: list[int] = metadata["chunk_grid"]["configuration"]["chunk_shape"]
        self._fill_value = float(metadata["fill_value"])
        # The first codec is "bytes", little-endian.
        self._codecs = [numcodecs.get_codec({"id": codec["name"]}) for codec in reversed(metadata["codecs"][1:])]
        self._added_indices: set[ChunkIndex] = set()
        # The kernel zeroes a page when it is first written, which the downloading threads do in parallel.
        self.values = np.zeros(metadata["shape"], np.dtype(metadata["data_type"]))
        self._chunk_dtype = self.values.dtype.newbyteorder("<")

    def add_chunk(self, index: ChunkIndex, content: Content) -> None:
        for codec in self._codecs:
            content = codec.decode(content)
        chunk = np.frombuffer(content, self._chunk_dtype).reshape(self._chunk_shape)
        region = self._get_region(index)
        # A chunk at the edge is padded beyond the array.
        region[...] = chunk[tuple(map(slice, region.shape))]
        self._added_indices.add(index)

    def fill_absent_chunks(self) -> None:
        if self._fill_value == 0:
            return
        counts = (math.ceil(size / length) for size, length in zip(self.values.shape, self._chunk_shape, strict=True))
        indices = itertools.product(*map(range, counts))
        regions = [self._get_region(index) for index in indices if index not in self._added_indices]
        thread_count = min(sum(region.nbytes for region in regions) // _FILL_BYTES_PER_THREAD, _MAX_FILL_THREAD_COUNT)
        if thread_count < 2:
            self._fill_regions(regions)
            return
        share = math.ceil(len(regions) / thread_count)
        with ThreadPoolExecutor(thread_count) as threads:
            list(threads.map(self._fill_regions, (regions[i : i + share] for i in range(0, len(regions), share))))

    def _fill_regions(self, regions: list[np.ndarray[Any, Any]]) -> None:
        for region in regions:
            region[...] = self._fill_value

    def _get_region(self, index: ChunkIndex) -> np.ndarray[Any, Any]:
        bounds = zip(index, self._chunk_shape, strict=True)
        return self.values[tuple(slice(position * length, (position + 1) * length) for position, length in bounds)]


class ResultArrays:
    """The arrays of one result, unless they exceed `max_eager_bytes`. Threads may add distinct chunks."""

    def __init__(self, metadata_objects: Mapping[str, Content], max_eager_bytes: float) -> None:
        self.metadata_objects = {key: bytes(content) for key, content in metadata_objects.items()}
        group = json.loads(self.metadata_objects["zarr.json"])
        metadata: dict[str, JsonObject] = group["consolidated_metadata"]["metadata"]
        byte_count = sum(
            math.prod(array["shape"]) * np.dtype(array["data_type"]).itemsize for array in metadata.values()
        )
        self.needs_chunks = byte_count <= max_eager_bytes
        if not self.needs_chunks:
            return
        self._arrays = {name: _ChunkedArray(array) for name, array in metadata.items()}
        self.add_chunks(metadata_objects)
        # The dataset is built while the query runs. Its data variables share the memory that chunks are copied to.
        variables = {
            name: xr.Variable(array["dimension_names"], self._arrays[name].values, array["attributes"])
            for name, array in metadata.items()
        }
        if "time" in variables:
            variables["time"] = xr.coders.CFDatetimeCoder().decode(variables["time"], "time").load()
        coordinate_names = group["attributes"].pop("coordinates", "").split()
        self._dataset = xr.Dataset(variables, attrs=group["attributes"]).set_coords(coordinate_names)

    def add_chunks(self, objects: Mapping[str, Content]) -> None:
        for key, content in objects.items():
            name, separator, index = key.partition(_CHUNK_SEPARATOR)
            if separator:
                self._arrays[name].add_chunk(tuple(map(int, index.split("."))), content)

    def finish_dataset(self) -> xr.Dataset:
        """Return the result, once every chunk has been added."""
        for array in self._arrays.values():
            array.fill_absent_chunks()
        return self._dataset
