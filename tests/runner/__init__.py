"""One queue for every test and check; docs/testing.md describes it."""
