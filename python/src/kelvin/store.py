"""A read-only Zarr store that fetches the chunks of a result when they are read."""

import asyncio
from collections.abc import Mapping

from zarr.abc.store import ByteRequest
from zarr.core.buffer import Buffer, BufferPrototype, default_buffer_prototype
from zarr.storage import MemoryStore, WrapperStore

from kelvin.errors import KelvinError, NotFoundError
from kelvin.transport import TRANSIENT_CODES, Transport


class ResultStore(WrapperStore[MemoryStore]):
    """Holds the metadata and coordinates, and requests every other key from the cluster."""

    def __init__(self, transport: Transport, query_path: str, metadata_objects: Mapping[str, bytes]) -> None:
        super().__init__(_create_memory_store(metadata_objects))
        self._transport = transport
        self._query_path = query_path

    async def get(self, key: str, prototype: BufferPrototype, byte_range: ByteRequest | None = None) -> Buffer | None:
        if "/c." not in key or await self._store.exists(key):
            return await self._store.get(key, prototype, byte_range)
        chunk = await asyncio.to_thread(self._fetch_chunk, key)
        return None if chunk is None else await _create_memory_store({key: chunk}).get(key, prototype, byte_range)

    def _fetch_chunk(self, key: str) -> bytes | None:
        """Return None for an empty chunk. Wait beyond the retry timeout while lost slices are recomputed."""
        while True:
            try:
                return self._transport.request("GET", f"{self._query_path}/result.zarr/{key}").data
            except NotFoundError:
                return None  # a result that is lost or released gives another error
            except KelvinError as error:
                is_transient = error.code in TRANSIENT_CODES
                if not (is_transient and self._transport.request_json("GET", self._query_path).get("is_recomputing")):
                    raise


def _create_memory_store(objects: Mapping[str, bytes]) -> MemoryStore:
    buffer_class = default_buffer_prototype().buffer
    return MemoryStore({key: buffer_class.from_bytes(value) for key, value in objects.items()}, read_only=True)
