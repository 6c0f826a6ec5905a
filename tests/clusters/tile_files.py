"""The blocks of a stored tile's file, as docs/formats.md defines them."""

import io
import itertools
import struct

HEADER_LENGTH = 36

_COARSE_COLUMNS = (3, 4)
_BIT_SUMMARY_FLAG = 128


def get_format_version(content: bytes) -> int:
    return int(struct.unpack_from("<H", content, HEADER_LENGTH + 4)[0])


def list_blocks(content: bytes) -> list[range]:
    """Return the file offsets of the index and of each column chunk."""
    column_count, index_length, chunk_count = struct.unpack_from("<HII", content, HEADER_LENGTH + 6)
    records = io.BytesIO(content[HEADER_LENGTH + 20 : HEADER_LENGTH + index_length])
    if get_format_version(content) == 1:
        records.seek(20 * chunk_count)
        entries = records.read(26 * chunk_count * column_count)
        ends = [index_length, *(end for (end,) in struct.iter_unpack("<I22x", entries))]
    else:
        ends = list(itertools.accumulate(_read_lengths(records, column_count, chunk_count), initial=index_length))
    assert HEADER_LENGTH + ends[-1] == len(content), f"the blocks end at {ends[-1]} of {len(content)} bytes"
    return [range(HEADER_LENGTH + start, HEADER_LENGTH + end) for start, end in itertools.pairwise([0, *ends])]


def _read_lengths(records: io.BytesIO, column_count: int, chunk_count: int) -> list[int]:
    """Return the lengths of version 2's column chunks, in file order."""

    def read_arrays(array_count: int) -> list[list[int]]:
        return [_read_array(records, chunk_count) for _ in range(array_count)]

    records.read(int.from_bytes(records.read(4), "little") + 4)  # the descriptors and the salt
    read_arrays(5)
    records.read(16 * int.from_bytes(records.read(4), "little"))  # the arcs
    lengths = []
    for column in range(column_count):
        lengths.append(read_arrays(2)[0])
        if column not in _COARSE_COLUMNS:
            read_arrays(4 if records.read(1)[0] & _BIT_SUMMARY_FLAG else 2)
    groups = [lengths[:2], lengths[2:3], lengths[3:5], *([column] for column in lengths[5:])]
    return [length for group in groups for chunk in zip(*group, strict=True) for length in chunk]


def _read_array(records: io.BytesIO, length: int) -> list[int]:
    width = records.read(1)[0]
    zigzag_code = 0
    for shift in itertools.count(0, 7):
        byte = records.read(1)[0]
        zigzag_code |= (byte & 127) << shift
        if byte < 128:
            break
    base = (zigzag_code >> 1) ^ -(zigzag_code & 1)
    bits = int.from_bytes(records.read((length * width + 7) // 8), "little")
    return [base + (bits >> index * width) % (1 << width) for index in range(length)]
