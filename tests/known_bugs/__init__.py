"""Tests of open bugs, which are expected to fail. Only pytest.fail marks the bug; a failed control is an error."""
