import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[2] / "modules/cli/src/main/deploy/create-credentials"


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize("missing_names", [["ca.key"], ["ca.crt"], ["ca.key", "ca.crt"], ["secret"], ["token"]])
def test_missing_credential_is_not_recreated(tmp_path: Path, missing_names: list[str]) -> None:
    directory = tmp_path / "credentials"
    subprocess.run(["sh", SCRIPT, directory, "host1"], check=True)
    for name in missing_names:
        (directory / name).rename(tmp_path / name)
    expected_files = read_files(directory)

    result = subprocess.run(["sh", SCRIPT, directory, "host1", "host2"], check=False, capture_output=True, text=True)
    assert result.returncode == 2
    assert missing_names[0] in result.stderr
    assert read_files(directory) == expected_files

    for name in missing_names:
        (tmp_path / name).rename(directory / name)
    subprocess.run(["sh", SCRIPT, directory, "host2"], check=True)
    for name in ["ca.crt", "secret", "token"]:
        assert (directory / "host2" / name).read_bytes() == expected_files[directory / "host1" / name]
