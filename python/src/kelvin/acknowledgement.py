"""The reply to an ingested file."""

from dataclasses import dataclass, field


@dataclass(frozen=True)
class Acknowledgement:
    """A tile that is durable and committed."""

    tile_id: str
    version: int
    reading_count: int
    replicas: list[str]
    invalid_coordinate_count: int
    removed_by_range_counts: dict[str, int]
    superseded_tile_ids: list[str] = field(default_factory=list, compare=False)
    """The duplicates that this upload ended; a repeated upload ends none."""
    overlaps: dict[str, int] = field(default_factory=dict, compare=False)
    """By id, the live tiles that have some of these readings too, and about how many; empty for a repeated upload."""
    skipped: bool = field(default=False, compare=False)
    """Whether the file was unchanged and not read; its two counts are then 0 and empty."""
