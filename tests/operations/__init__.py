"""Tests of what an operator does, on real processes with TLS."""
