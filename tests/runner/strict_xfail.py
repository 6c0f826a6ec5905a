"""A pytest plugin: an xfail test must raise the exception that its marker names, and not during its set-up."""

from collections.abc import Generator

import pytest


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(
    item: pytest.Item, call: pytest.CallInfo[None]
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if not hasattr(report, "wasxfail"):
        return report
    exception_types = tuple(
        marker.kwargs["raises"] for marker in item.iter_markers("xfail") if "raises" in marker.kwargs
    )
    if call.excinfo is None:
        message = "the test passed; remove its xfail marker"
    elif call.when != "call":
        message = f"the {call.when} of the test failed"
    elif not isinstance(call.excinfo.value, exception_types):
        message = "an expected failure needs a marker whose `raises` names its exception"
    else:
        return report
    report.outcome = "failed"
    report.longrepr = f"{message} ({report.wasxfail})\n{report.longreprtext}"
    del report.wasxfail
    return report
