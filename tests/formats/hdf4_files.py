"""Writes HDF4 files with the vgroups and the structural metadata of HDF-EOS2."""

from collections.abc import Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import pyhdf.V
import pyhdf.VS  # noqa: F401  HDF.vgstart and HDF.vstart use these modules without importing them.
from parsers.columns import Array
from pyhdf.HDF import HC, HDF
from pyhdf.SD import SD, SDC

SINUSOIDAL = """UpperLeftPointMtrs=(-4447802.079066,1111950.519767)
LowerRightMtrs=(-3335851.559300,0.000000)
Projection=GCTP_SNSOID
ProjParams=(6371007.181000,0,0,0,0,0,0,0,86400,0,0,0,0)
SphereCode=-1"""


@dataclass(frozen=True)
class Field:
    """A field of one dimension becomes a vdata, as in the library's swaths."""

    dimensions: str
    values: Array
    attributes: Mapping[str, Any] = field(default_factory=dict)


@dataclass(frozen=True)
class Structure:
    """A grid if it has a `projection`, and otherwise a swath with maps of (geolocation, data, offset, increment)."""

    name: str
    fields: Mapping[str, Field]
    projection: str = ""
    maps: Sequence[tuple[str, str, int, int]] = ()

    def format_metadata(self, number: int) -> str:
        kind = "Grid" if self.projection else "Swath"
        lengths = {
            name: length
            for own in self.fields.values()
            for name, length in zip(own.dimensions.split(), own.values.shape, strict=True)
        }
        lines = [f'{kind}Name="{self.name}"']
        if self.projection:
            lines += [f"XDim={lengths.pop('XDim')}", f"YDim={lengths.pop('YDim')}", *self.projection.splitlines()]
        objects: dict[str, list[list[str]]] = {
            "Dimension": [[f'DimensionName="{name}"', f"Size={length}"] for name, length in lengths.items()],
            "DimensionMap": [
                [f'GeoDimension="{coarse}"', f'DataDimension="{fine}"', f"Offset={offset}", f"Increment={increment}"]
                for coarse, fine, offset, increment in self.maps
            ],
            "GeoField": [],
            "DataField": [],
            "MergedFields": [],
        }
        for name, own in self.fields.items():
            group = "GeoField" if name in ("Latitude", "Longitude", "Time") else "DataField"
            names = ",".join(f'"{name}"' for name in own.dimensions.split())
            data_type = f"DataType=DFNT_{own.values.dtype.name.upper()}"
            objects[group].append([f'{group}Name="{name}"', data_type, f"DimList=({names})"])
        for group, entries in objects.items():
            blocks = [format_block("OBJECT", f"{group}_{index + 1}", entry) for index, entry in enumerate(entries)]
            lines.append(format_block("GROUP", group, blocks))
        return format_block("GROUP", f"{kind.upper()}_{number}", lines)


def format_block(keyword: str, name: str, lines: Sequence[str]) -> str:
    indented = [f"\t{line}" for text in lines for line in text.splitlines()]
    return "\n".join([f"{keyword}={name}", *indented, f"END_{keyword}={name}"])


def format_inventory(**values: str) -> str:
    blocks = [format_block("OBJECT", name, ["NUM_VAL = 1", f'VALUE   = "{text}"']) for name, text in values.items()]
    return format_block("GROUP", "INVENTORYMETADATA", blocks)


def get_type_code(values: Array) -> int:
    return int(getattr(SDC, values.dtype.name.upper()))


def set_attributes(target: Any, attributes: Mapping[str, Any]) -> None:
    for name, value in attributes.items():
        if isinstance(value, str):
            target.attr(name).set(SDC.CHAR8, value)
        else:
            target.attr(name).set(get_type_code(np.asarray(value)), np.asarray(value).tolist())


def write_eos_file(
    path: Path, structures: Sequence[Structure], attributes: Mapping[str, Any] | None = None, **inventory: str
) -> Path:
    """Write the file. `inventory` has objects of CoreMetadata; the default start is 2020-01-01."""
    metadata = "\n".join(
        format_block(
            "GROUP",
            f"{kind}Structure",
            [own.format_metadata(index + 1) for index, own in enumerate(structures) if bool(own.projection) == is_grid],
        )
        for kind, is_grid in (("Swath", False), ("Grid", True), ("Point", None))
    )
    start = {"RANGEBEGINNINGDATE": "2020-01-01", "RANGEBEGINNINGTIME": "00:00:00.000000"}
    file_attributes = {
        "HDFEOSVersion": "HDFEOS_V2.19",
        "StructMetadata.0": metadata + "\nEND\n",
        "CoreMetadata.0": format_inventory(**(start | inventory)),
    }
    with closing(HDF(str(path), HC.WRITE | HC.CREATE)) as file:
        datasets, vgroups, tables = SD(str(path), SDC.WRITE), file.vgstart(), file.vstart()
        set_attributes(datasets, file_attributes | dict(attributes or {}))
        for structure in structures:
            write_structure(structure, datasets, vgroups, tables)
        tables.end()
        vgroups.end()
        datasets.end()
    return path


def write_structure(structure: Structure, datasets: Any, vgroups: Any, tables: Any) -> None:
    kind = "GRID" if structure.projection else "SWATH"
    groups = [vgroups.create(name) for name in (structure.name, "Data Fields", f"{kind.title()} Attributes")]
    groups[0]._class = kind
    for group in groups[1:]:
        group._class = f"{kind} Vgroup"
        groups[0].insert(group)
    for name, own in structure.fields.items():
        if own.values.ndim == 1:
            table = tables.create(name, [(name, get_type_code(own.values), 1)])
            table.write(own.values.reshape(-1, 1).tolist())
            groups[1].insert(table)
            table.detach()
            continue
        dataset = datasets.create(name, get_type_code(own.values), own.values.shape)
        for axis, dimension in enumerate(own.dimensions.split()):
            dataset.dim(axis).setname(f"{dimension}:{structure.name}")
        set_attributes(dataset, own.attributes)
        dataset[:] = own.values
        groups[1].add(HC.DFTAG_NDG, dataset.ref())
        dataset.endaccess()
    for group in groups:
        group.detach()
