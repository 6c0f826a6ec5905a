"""Fault injection on real processes, and a checker of what clients saw; see docs/guarantees.md."""
