"""Twelve typical queries, and the generator of their tiles."""
