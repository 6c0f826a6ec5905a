"""The queries that several scripts use."""

from typing import Any

COUNT_QUERY: dict[str, Any] = {
    "dataset": "swath",
    "bbox": [-180, -90, 180, 90],
    "grid": {"width": 1, "height": 1},
    "aggregates": {"count": {"op": "count"}},
}
