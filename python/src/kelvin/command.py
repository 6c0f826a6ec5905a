"""Runs the command line, so that there is one set of file readers and writers."""

import json
import os
import re
import shutil
import subprocess
import warnings
from collections.abc import Sequence
from pathlib import Path

from kelvin.errors import KelvinError, create_error, parse_error
from kelvin.transport import JsonObject, Transport


def find_command() -> str:
    """Return KELVIN_COMMAND, or `kelvin` on PATH, or the script of the checkout that holds this file."""
    checkout_script = Path(__file__).resolve().parent.parent.parent.parent / "kelvin"
    for candidate in filter(None, (os.environ.get("KELVIN_COMMAND"), "kelvin", str(checkout_script))):
        if command := shutil.which(candidate):
            return command
    raise create_error("invalid_input", "this call needs the `kelvin` command; put it on PATH or in KELVIN_COMMAND")


def build_command(transport: Transport, arguments: Sequence[str]) -> list[str]:
    """Return the command line for the cluster of `transport`. It needs `build_environment`."""
    if transport.is_known_stopped():
        transport.request("GET", "/v1/datasets")  # fails sooner than the command, which knows only the endpoints
    command = [find_command(), *arguments, "--json", f"--endpoint={','.join(transport.endpoints)}"]
    command.append(f"--retry-timeout={round(transport.retry_timeout_seconds)}")
    if transport.ca_file:
        command.append(f"--ca-file={transport.ca_file}")
    if transport.allow_plaintext:
        command.append("--allow-plaintext")
    return command


def build_environment(transport: Transport) -> dict[str, str]:
    return os.environ | {"KELVIN_TOKEN": transport.token}


def issue_warnings(error_output: str) -> None:
    """Issue the warnings among a command's notes, for the caller of the public method."""
    for note in re.split(r"\n(?! )", error_output):  # the further lines of a note are indented
        if note.startswith(("warning: ", "skipped ")):
            warnings.warn(note.removeprefix("warning: "), stacklevel=4)


def run_command(transport: Transport, arguments: Sequence[str], operand: str) -> JsonObject:
    """Return the reply of a command that prints one, or raise its error."""
    process = subprocess.run(
        [*build_command(transport, arguments), "--", operand],
        env=build_environment(transport),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        encoding="utf-8",
        errors="replace",
        check=False,
    )
    try:
        reply: JsonObject = json.loads(process.stdout)
    except ValueError:
        output = (process.stdout + process.stderr).strip()
        raise KelvinError(f"`kelvin {arguments[0]}` ended early with status {process.returncode}: {output}") from None
    if "error" in reply:
        raise parse_error(reply["error"])
    issue_warnings(process.stderr)
    return reply
