"""The reference's grid with group axes and zones, in NumPy, pandas and shapely."""

import ast
import math
from functools import partial
from typing import Any

import numpy as np
import pandas as pd
import reference
import shapely

from random_queries.tiles import Array


def _compute_calendar_field(field: str, seconds: Array) -> Array:
    times = pd.DatetimeIndex(np.floor(np.nan_to_num(seconds)).astype("datetime64[s]"))
    return np.asarray(getattr(times, field))


reference.OPERATORS |= {ast.FloorDiv: np.floor_divide, ast.Mod: np.mod}
reference.FUNCTIONS |= {
    field: partial(_compute_calendar_field, field) for field in ("year", "month", "day", "dayofyear", "hour")
}


class ExtendedGrid(reference.Grid):
    def __init__(self, query: dict[str, Any]) -> None:
        self._zones = query["grid"].get("zones")
        one_cell = {"bbox": [-180, -90, 180, 90], "grid": query["grid"] | {"width": 1, "height": 1}}
        super().__init__(query | one_cell if self._zones else query)
        self._where = query.get("where", "1")
        self._axes = query.get("group_by", [])
        self._lengths = [len(axis["values"]) if "values" in axis else len(axis["edges"]) - 1 for axis in self._axes]
        layer_shape = (len(self._zones["features"]["features"]),) if self._zones else self.shape[-2:]
        self._layer_size = math.prod(layer_shape)
        self.shape = (*self.shape[:-2], *self._lengths, *layer_shape)
        self.cell_count = math.prod(self.shape)

    def select_readings(self, readings: reference.Readings) -> reference.Readings:
        """Also apply the query's `where`."""
        readings = super().select_readings(readings)
        if self._zones:
            readings = self._repeat_readings(readings)
        is_selected = np.nan_to_num(reference.evaluate_expression(self._where, readings)) != 0
        layers, positions = np.divmod(readings["cell_index"], self._layer_size)
        for axis, length in zip(self._axes, self._lengths, strict=True):
            indices = _find_groups(axis, readings)
            is_selected &= indices >= 0
            layers = layers * length + indices
        readings["cell_index"] = layers * self._layer_size + positions
        return {name: values[is_selected] for name, values in readings.items()}

    def _repeat_readings(self, readings: reference.Readings) -> reference.Readings:
        """Return each reading once per zone that contains it, with its distance."""
        lat, lon = readings["lat"], np.where(readings["lon"] >= 180, readings["lon"] - 360, readings["lon"])
        parts = []
        for zone, feature in enumerate(self._zones["features"]["features"]):
            geometry = feature["geometry"]
            if geometry["type"] == "Point":
                # A degree of latitude is longer than 100 km.
                indices = np.flatnonzero(abs(lat - geometry["coordinates"][1]) <= self._zones["radius_m"] / 1e5)
                distances = compute_distances(lat[indices], lon[indices], *geometry["coordinates"])
                is_inside = distances <= self._zones["radius_m"]
                indices, distances = indices[is_inside], distances[is_inside]
            else:
                indices = np.unique(
                    np.concatenate([_find_inside(rings, lat, lon) for rings in geometry["coordinates"]])
                )
                distances = np.full(indices.shape, np.nan)
            parts.append((indices, distances, np.full(indices.shape, zone)))
        indices, distances, zones = map(np.concatenate, zip(*parts, strict=True))
        repeated = {name: values[indices] for name, values in readings.items()}
        return repeated | {"distance": distances, "cell_index": repeated["cell_index"] * self._layer_size + zones}


def compute_distances(lat: Array, lon: Array, point_lon: float, point_lat: float) -> Array:
    haversine = np.sin(np.radians(lat - point_lat) / 2) ** 2
    haversine += np.cos(np.radians(lat)) * np.cos(np.radians(point_lat)) * np.sin(np.radians(lon - point_lon) / 2) ** 2
    return np.asarray(2 * 6_371_008.8 * np.arcsin(np.sqrt(np.minimum(haversine, 1))))


def _find_inside(rings: list[Any], lat: Array, lon: Array) -> Array:
    """Return the indices of the readings in a polygon. Only edges along its bounds may have readings on them."""
    west, south, east, north = shapely.multipoints(np.concatenate(rings)).bounds
    # A ring that is clipped at a pole can double back along it.
    lat = np.clip(lat, np.nextafter(-90, 0), np.nextafter(90, 0))
    in_band = np.flatnonzero((lat >= south) & (lat < north))
    parts = []
    for shift in (-360, 0, 360):
        indices = in_band[(lon[in_band] + shift >= west) & (lon[in_band] + shift < east)]
        x, y = lon[indices] + shift, lat[indices]
        is_odd = np.logical_xor.reduce([shapely.intersects_xy(shapely.Polygon(ring), x, y) for ring in rings])
        parts.append(indices[is_odd])
    return np.concatenate(parts)


def _find_groups(axis: dict[str, Any], readings: reference.Readings) -> Array:
    """Return each reading's index on axis, or -1."""
    keys = reference.evaluate_expression(axis["value"], readings)
    dtype = readings[axis["value"]].dtype if axis["value"] in readings else np.dtype(np.float64)
    if "values" in axis:
        return pd.Index(np.array(axis["values"], dtype).astype(np.float64)).get_indexer(pd.Index(keys))
    edges = np.array(axis["edges"], dtype)
    return np.where(keys <= edges[-1], np.minimum(np.digitize(keys, edges), len(edges) - 1) - 1, -1)
