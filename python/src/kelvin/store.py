"""A read-only Zarr store that fetches the chunks of a result when they are read."""

import asyncio
import json
from collections.abc import AsyncIterator, Iterable, Mapping
from functools import partial
from typing import NoReturn
from urllib.parse import unquote_plus

import google_crc32c
from zarr.abc.store import ByteRequest, Store
from zarr.core.buffer import Buffer, BufferPrototype, default_buffer_prototype
from zarr.storage import MemoryStore

from kelvin.connections import Response
from kelvin.errors import KelvinError, create_error
from kelvin.transport import CHUNK_KEY_HEADER, TRANSIENT_CODES, Transport


class ResultStore(Store):
    """Holds the metadata and coordinates, and requests every other key from the cluster.

    It wraps no other store, so every way to read that Zarr has or adds goes through `get`. It cannot list its keys;
    the consolidated metadata names the arrays.
    """

    supports_writes = False
    supports_deletes = False
    supports_listing = False
    supports_partial_writes = False

    def __init__(
        self, transport: Transport, query_path: str, metadata_objects: Mapping[str, bytes], result_token: str
    ) -> None:
        super().__init__(read_only=True)
        self._transport = transport
        self._query_path = query_path
        self._metadata_objects = dict(metadata_objects)
        self._result_token = result_token

    def __getstate__(self) -> dict[str, object]:
        """Replace the user's token with one that reads only this result."""
        return self.__dict__ | {"_transport": self._transport.copy_with_token(self._result_token)}

    def __eq__(self, other: object) -> bool:
        return isinstance(other, ResultStore) and self._query_path == other._query_path

    def __hash__(self) -> int:
        return hash(self._query_path)

    async def get(self, key: str, prototype: BufferPrototype, byte_range: ByteRequest | None = None) -> Buffer | None:
        content = self._metadata_objects.get(key)
        if content is None and "/c." in key:
            content = await asyncio.to_thread(self._fetch_chunk, key)
        if content is None:
            return None
        return await MemoryStore({key: prototype.buffer.from_bytes(content)}).get(key, prototype, byte_range)

    async def get_partial_values(
        self, prototype: BufferPrototype, key_ranges: Iterable[tuple[str, ByteRequest | None]]
    ) -> list[Buffer | None]:
        return [await self.get(key, prototype, byte_range) for key, byte_range in key_ranges]

    async def exists(self, key: str) -> bool:
        return await self.get(key, default_buffer_prototype()) is not None

    async def set(self, key: str, value: Buffer) -> None:
        _raise_unsupported("set")

    async def set_partial_values(self, key_start_values: object) -> None:
        _raise_unsupported("set_partial_values")

    async def delete(self, key: str) -> None:
        _raise_unsupported("delete")

    def list(self) -> AsyncIterator[str]:
        _raise_unsupported("list")

    def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        _raise_unsupported("list_prefix")

    def list_dir(self, prefix: str) -> AsyncIterator[str]:
        _raise_unsupported("list_dir")

    def _create_chunk_headers(self, key: str) -> dict[str, str]:
        """State the chunk shape that `key` assumes. A query that runs again after a restore can get another one."""
        array_metadata = self._metadata_objects.get(f"{key.rpartition('/')[0]}/zarr.json")
        if array_metadata is None:
            return {}
        chunk_shape = json.loads(array_metadata)["chunk_grid"]["configuration"]["chunk_shape"]
        return {"Kelvin-Chunk-Shape": ",".join(map(str, chunk_shape))}

    def _fetch_chunk(self, key: str) -> bytes | None:
        """Return None for an empty chunk. Wait beyond the retry timeout while lost slices are recomputed."""
        path = f"{self._query_path}/result.zarr/{key}"
        headers = self._create_chunk_headers(key)
        retry, is_last_attempt = self._transport.create_retry(), False
        while True:
            try:
                return self._transport.request_parsed(
                    partial(_parse_chunk, key), "GET", path, retry=retry, extra_headers=headers
                )
            except KelvinError as error:
                if error.code not in TRANSIENT_CODES:
                    raise
                if self._transport.request_json("GET", self._query_path).get("is_recomputing"):
                    retry, is_last_attempt = self._transport.create_retry(), False
                elif is_last_attempt:
                    raise
                else:
                    # A recomputation may have ended since the failure. The expired retry allows one attempt.
                    is_last_attempt = True


def _parse_chunk(key: str, response: Response) -> bytes | None:
    """Return the verified chunk, or None if the response states that this chunk is empty."""
    actual_key = unquote_plus(response.headers.get(CHUNK_KEY_HEADER, ""))
    if actual_key != key:
        raise create_error("unavailable", f"expected a response for the chunk {key!r}, got one for {actual_key!r}")
    if response.status == 404:
        return None
    if response.headers.get("kelvin-chunk-crc32c") != f"{google_crc32c.value(response.data):08x}":
        raise create_error("unavailable", f"the chunk {key!r} arrived with a wrong checksum")
    return response.data


def _raise_unsupported(method_name: str) -> NoReturn:
    raise NotImplementedError(f"the store of a result does not support {method_name}()")
