"""For each limit of docs/queries.md, a function that returns a query of a given size."""

import json
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from datetime import datetime, timedelta

from kelvin.transport import JsonObject

DATASET = "points"
REGIONAL_DATASET = "regional-points"
START_TIME = datetime(2026, 1, 1)
MASK_BOX = (-80, -40, 80, 40)

_GRID_SIZES = {2**36 - 1: (262_145, 262_143), 2**36: (262_144, 262_144), 2**36 + 1: (658_529, 104_353)}


@dataclass(frozen=True)
class Limit:
    maximum: int
    error_code: str
    create_query: Callable[[int], JsonObject]


def create_sum_query(expressions: Iterable[str] = ("v0",)) -> JsonObject:
    return {
        "dataset": DATASET,
        "bbox": [-180, -90, 180, 90],
        "grid": {"width": 4, "height": 2},
        "aggregates": {f"a{index}": {"op": "sum", "value": value} for index, value in enumerate(expressions)},
    }


def _format_balanced_sum(terms: list[str]) -> str:
    middle = len(terms) // 2
    return f"({_format_balanced_sum(terms[:middle])}+{_format_balanced_sum(terms[middle:])})" if middle else terms[0]


def _create_term_query(term_count: int) -> JsonObject:
    expression = _format_balanced_sum([f"v{index % 127}" for index in range((term_count + 1) // 2)])
    return create_sum_query([expression if term_count % 2 else f"-{expression}"])


def _create_operation_query(operation_count: int) -> JsonObject:
    return create_sum_query(f"v{index}" + "+v99" * len(range(index, operation_count, 16)) for index in range(16))


def _create_best_query(value_lists: list[list[str]]) -> JsonObject:
    aggregates = {
        f"a{index}": {"op": "best", "score": "v0", "values": values} for index, values in enumerate(value_lists)
    }
    return create_sum_query() | {"aggregates": aggregates}


def _list_variables(stop: int, start: int = 0) -> list[str]:
    return [f"v{index}" for index in range(start, stop)]


def _create_mask_query(vertex_count: int) -> JsonObject:
    """Return a query whose mask is MASK_BOX, with the surplus vertices on its west edge."""
    west, south, east, north = MASK_BOX
    west_edge = [[west, round(north - index / 1000, 3)] for index in range(vertex_count - 4)]
    ring = [[west, south], [east, south], [east, north], *west_edge, [west, south]]
    return create_sum_query() | {"mask": {"type": "Polygon", "coordinates": [ring]}}


def _create_text_query(byte_count: int) -> JsonObject:
    query, properties = _create_mask_query(5), {"name": ""}
    query["mask"] = {"type": "Feature", "geometry": query["mask"], "properties": properties}
    properties["name"] = "x" * (byte_count - len(json.dumps(query)))
    return query


def _create_histogram_query(bin_count: int) -> JsonObject:
    aggregate = {"op": "histogram", "value": "v0", "range": [-0.5, bin_count - 0.5], "bins": bin_count}
    return create_sum_query() | {"aggregates": {"a": aggregate}}


def _create_step_query(step_count: int) -> JsonObject:
    time_range = [START_TIME.isoformat(), (START_TIME + timedelta(seconds=step_count)).isoformat()]
    return create_sum_query() | {"time": time_range, "grid": {"width": 2, "height": 1, "time_step": "PT1S"}}


def create_grid_query(width: int, height: int, array_name: str = "a") -> JsonObject:
    return create_sum_query() | {
        "grid": {"width": width, "height": height},
        "aggregates": {array_name: {"op": "count"}},
    }


def _create_cell_query(cell_count: int) -> JsonObject:
    """Return a global grid over REGIONAL_DATASET. Over DATASET, the nodes would allocate every block, for minutes."""
    return create_grid_query(*_GRID_SIZES[cell_count]) | {"dataset": REGIONAL_DATASET}


LIMITS = {
    "query_bytes": Limit(1 << 20, "too_large", _create_text_query),
    "expression_length": Limit(8192, "invalid_query", lambda size: create_sum_query(["v0+" + "v1".rjust(size - 3)])),
    "expression_terms": Limit(1024, "invalid_query", _create_term_query),
    "expression_depth": Limit(128, "invalid_query", lambda size: create_sum_query(["+".join(["v1"] * size)])),
    "expression_nesting": Limit(48, "invalid_query", lambda size: create_sum_query(["(" * size + "v1" + ")" * size])),
    "operations": Limit(1024, "invalid_query", _create_operation_query),
    "aggregates": Limit(64, "invalid_query", lambda size: create_sum_query(_list_variables(size))),
    "arrays": Limit(
        128, "invalid_query", lambda size: _create_best_query([_list_variables(64), _list_variables(size - 64)])
    ),
    "inputs": Limit(128, "invalid_query", lambda size: _create_best_query([_list_variables(size, start=1)])),
    "variables": Limit(
        128, "invalid_query", lambda size: create_sum_query([_format_balanced_sum(_list_variables(size))])
    ),
    "array_name": Limit(200, "invalid_query", lambda size: create_grid_query(4, 2, "a" * size)),
    "mask_vertices": Limit(50_000, "invalid_query", _create_mask_query),
    "bins": Limit(65_536, "refused", _create_histogram_query),
    "steps": Limit(100_000, "refused", _create_step_query),
    "width": Limit(4_000_000, "refused", lambda size: create_grid_query(size, 1)),
    "height": Limit(4_000_000, "refused", lambda size: create_grid_query(1, size)),
    "cells": Limit(2**36, "refused", _create_cell_query),
}
