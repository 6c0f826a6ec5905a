"""Reads slice packs: checksummed files of Zarr objects, whose layout SlicePackIndex.java documents."""

import struct

import google_crc32c
import numpy as np
import numpy.typing as npt

from kelvin.errors import create_error

Content = npt.NDArray[np.uint8]
"""A view of a pack's bytes. Unlike a memoryview, google_crc32c accepts it."""

_HEADER = struct.Struct("<4sII")
_KEY_LENGTH = struct.Struct("<H")
_LENGTH_AND_CHECKSUM = struct.Struct("<II")
_CHECKSUM_BYTES = 4


def parse_pack(pack: bytes) -> dict[str, Content]:
    """Return the verified objects of a pack by key."""
    if len(pack) < _HEADER.size or _HEADER.unpack_from(pack)[:2] != (b"KVSP", 1):
        raise create_error("corrupt_data", f"expected a slice pack of version 1, got {pack[:8]!r}")
    view = np.frombuffer(pack, np.uint8)
    value_offset = _HEADER.unpack_from(pack)[2]
    index_end = value_offset - _CHECKSUM_BYTES
    _verify_checksum(view[:index_end], int.from_bytes(pack[index_end:value_offset], "little"), "the index")
    objects = {}
    position = _HEADER.size
    while position < index_end:
        key_start = position + _KEY_LENGTH.size
        key_end = key_start + _KEY_LENGTH.unpack_from(pack, position)[0]
        key = pack[key_start:key_end].decode("ascii")
        length, checksum = _LENGTH_AND_CHECKSUM.unpack_from(pack, key_end)
        objects[key] = view[value_offset : value_offset + length]
        _verify_checksum(objects[key], checksum, key)
        position = key_end + _LENGTH_AND_CHECKSUM.size
        value_offset += length
    return objects


def _verify_checksum(content: Content, expected_checksum: int, description: str) -> None:
    if google_crc32c.value(content) != expected_checksum:
        raise create_error("corrupt_data", f"{description} of a slice pack has a wrong checksum")
