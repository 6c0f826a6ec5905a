"""Runs `kelvin inspect` for the scripts that show a misread or refused file."""

import json
import subprocess
import sys
from typing import Any


def inspect_input(refusal_text: str, *flags: str, refusal_status: int = 0) -> Any:
    """Returns the description of input.nc. A refusal exits with refusal_status, or with 2 if it lacks refusal_text."""
    command = [sys.argv[1], "inspect", "--json", "input.nc", *flags]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    print(result.stdout, result.stderr)
    if result.returncode != 0:
        sys.exit(refusal_status if refusal_text in result.stdout + result.stderr else 2)
    return json.loads(result.stdout)
