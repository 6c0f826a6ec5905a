"""Write the HDF5 fixtures with h5py. Element i of every dataset is i * 7 % 101."""

import zlib
from pathlib import Path
from typing import Any

import h5py
import numpy as np

OUTPUT_DIRECTORY = Path(__file__).parent.parent / "resources" / "fixtures"
SHAPE = (11, 13)


def create_pattern(shape: tuple[int, ...], dtype: str = "i2") -> Any:
    return (np.arange(np.prod(shape)) * 7 % 101).reshape(shape).astype(dtype)


def add_sparse(group: Any, name: str, length: int, step: int, **options: Any) -> None:
    """Write only every step-th element, each in its own chunk."""
    dataset = group.create_dataset(name, (length,), "i2", chunks=(1,), **options)
    dataset.attrs["written_step"] = step
    dataset[::step] = create_pattern((length,))[::step]


def add_with_properties(group: Any, name: str, properties: Any) -> None:
    space = h5py.h5s.create_simple(SHAPE)
    identifier = h5py.h5d.create(group.id, name.encode(), h5py.h5t.STD_I16LE, space, properties)
    h5py.Dataset(identifier)[...] = create_pattern(SHAPE)


def add_layouts(group: Any) -> None:
    values = create_pattern(SHAPE)
    group["contiguous"] = create_pattern(SHAPE, ">f8")
    group.create_dataset("single_chunk", data=values, chunks=SHAPE, compression="gzip")
    group.create_dataset("lzf", data=create_pattern((40, 40)), compression="lzf", shuffle=True)
    group.create_dataset("growable", data=values, chunks=(3, 4), maxshape=(20, 30), fletcher32=True)
    group.create_dataset("unlimited_rows", data=values, chunks=(2, 3), maxshape=(None, 20))
    group.create_dataset("unlimited_columns", data=values, chunks=(2, 3), maxshape=(11, None), compression="gzip")
    group.create_dataset("unlimited_both", data=values, chunks=(1, 1), maxshape=(None, None), compression="gzip")
    group.create_dataset("three_dimensions", data=create_pattern((5, 6, 7), "u8"), chunks=(2, 6, 7), shuffle=True)
    add_sparse(group, "sparse_fixed", 2100, 2099)
    add_sparse(group, "sparse_unlimited", 700, 99, maxshape=(None,))
    add_sparse(group, "sparse_paged", 140_000, 139_999, maxshape=(None,))

    compact = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    compact.set_layout(h5py.h5d.COMPACT)
    add_with_properties(group, "compact", compact)
    implicit = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    implicit.set_chunk((4, 5))
    implicit.set_alloc_time(h5py.h5d.ALLOC_TIME_EARLY)
    add_with_properties(group, "implicit", implicit)

    masked = group.create_dataset("skipped_filter", SHAPE, "i2", chunks=SHAPE, compression="gzip", shuffle=True)
    masked.id.write_direct_chunk((0, 0), zlib.compress(values.tobytes()), filter_mask=1)
    group["named_type"] = np.dtype("i2")
    group.create_dataset("shared_type", data=values, dtype=group["named_type"])
    group["soft_link"] = h5py.SoftLink("/contiguous")
    group["external_link"] = h5py.ExternalLink("absent.h5", "/values")
    group["text"] = "not numeric"

    annotated = group.create_dataset("nested/annotated", data=values)
    annotated.attrs["units"] = "\N{DEGREE SIGN}C"
    for index in range(40):
        annotated.attrs[f"number_{index}"] = index
    for name in ("huge_0", "huge_1"):
        annotated.attrs[name] = np.bytes_(name * 700)


def write_unwritten() -> None:
    with h5py.File(OUTPUT_DIRECTORY / "unwritten.h5", "w", libver="latest") as target:
        target.attrs["time_coverage_start"] = "2026-01-01T00:00:00Z"
        target["lat"] = target["lon"] = np.arange(6.0)
        target.create_dataset("no_fill", (6,), "u1", chunks=(2,))[:2] = [0, 255]
        target.create_dataset("dataset_fill", (6,), "i2", chunks=(2,), fillvalue=-9)[:3] = [0, 1, 2]
        target.create_dataset("floats", (6,), "f4", chunks=(2,))[4:] = [0, 1]
        target.create_dataset("never_allocated", (6,), "i4")
        target.create_dataset("scale_offset", data=np.arange(6), scaleoffset=0)


def main() -> None:
    for version in ("earliest", "v110"):
        with h5py.File(
            OUTPUT_DIRECTORY / f"layouts_{version}.h5", "w", libver=(version, "v110"), userblock_size=512
        ) as target:
            add_layouts(target)
    write_unwritten()


if __name__ == "__main__":
    main()
