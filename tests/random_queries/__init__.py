"""Compares random concurrent queries over varied tiles with a reference implementation."""
