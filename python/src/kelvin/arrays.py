"""Assembles a result in memory from its Zarr objects.

Copying chunks straight into NumPy arrays is several times as fast as reading them through a Zarr store.
"""

import json
import math
from collections.abc import Mapping
from functools import cached_property
from typing import Any

import numcodecs
import numpy as np
import numpy.typing as npt
import xarray as xr

from kelvin.transport import JsonObject

_CHUNK_SEPARATOR = "/c."


class ResultArrays:
    """The arrays of one result, unless they exceed `max_eager_bytes`. Threads may add distinct chunks."""

    def __init__(self, metadata_objects: Mapping[str, bytes], max_eager_bytes: float) -> None:
        self.metadata_objects = metadata_objects
        self._group = json.loads(metadata_objects["zarr.json"])
        self._metadata: dict[str, JsonObject] = self._group["consolidated_metadata"]["metadata"]
        self.needs_chunks = self.get_byte_count() <= max_eager_bytes
        if self.needs_chunks:
            self.add_chunks(metadata_objects)

    def get_byte_count(self) -> int:
        """Return the size of the dense arrays."""
        return sum(
            math.prod(array["shape"]) * np.dtype(array["data_type"]).itemsize for array in self._metadata.values()
        )

    @cached_property
    def arrays(self) -> dict[str, npt.NDArray[Any]]:
        return {
            name: np.full(array["shape"], float(array["fill_value"]), np.dtype(array["data_type"]))
            for name, array in self._metadata.items()
        }

    def add_chunks(self, objects: Mapping[str, bytes]) -> None:
        for key, content in objects.items():
            name, separator, indices = key.partition(_CHUNK_SEPARATOR)
            if not separator:
                continue
            array = self.arrays[name]
            chunk_shape = self._metadata[name]["chunk_grid"]["configuration"]["chunk_shape"]
            for codec in reversed(self._metadata[name]["codecs"][1:]):  # the first is "bytes", little-endian
                content = numcodecs.get_codec({"id": codec["name"]}).decode(content)
            chunk = np.frombuffer(content, array.dtype.newbyteorder("<")).reshape(chunk_shape)
            region = tuple(
                slice(int(index) * length, (int(index) + 1) * length)
                for index, length in zip(indices.split("."), chunk_shape, strict=True)
            )
            # A chunk at the edge is padded beyond the array.
            array[region] = chunk[tuple(map(slice, array[region].shape))]

    def create_dataset(self) -> xr.Dataset:
        variables = {
            name: (array["dimension_names"], self.arrays[name], array["attributes"])
            for name, array in self._metadata.items()
        }
        return xr.decode_cf(xr.Dataset(variables, attrs=self._group["attributes"]), decode_timedelta=False).load()
