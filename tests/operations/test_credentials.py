import ssl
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
    expected_token = (directory / "token").read_bytes()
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
    for name in ["ca.crt", "secret"]:
        assert (directory / "host2" / name).read_bytes() == expected_files[directory / "host1" / name]
    assert (directory / "token").read_bytes() == expected_token


def test_no_host_directory_has_the_admin_token(tmp_path: Path) -> None:
    subprocess.run(["sh", SCRIPT, tmp_path, "host1"], check=True)
    token = (tmp_path / "token").read_bytes()
    (tmp_path / "host1/token").write_bytes(token)  # as earlier releases left it
    subprocess.run(["sh", SCRIPT, tmp_path, "host1", "host2"], check=True)
    assert [path for path, content in read_files(tmp_path).items() if token.strip() in content] == [tmp_path / "token"]


def assert_failure_changes_nothing(directory: Path, hosts: list[str]) -> None:
    expected_files = read_files(directory.parent)
    expected_paths = set(directory.parent.rglob("*"))
    assert subprocess.run(["sh", SCRIPT, directory, *hosts], check=False).returncode != 0
    assert read_files(directory.parent) == expected_files
    assert set(directory.parent.rglob("*")) == expected_paths


def test_mismatched_authority_key_changes_nothing(tmp_path: Path) -> None:
    directory = tmp_path / "credentials"
    subprocess.run(["sh", SCRIPT, directory, "host1"], check=True)
    subprocess.run(["sh", SCRIPT, tmp_path / "other", "host1"], check=True)
    (tmp_path / "other/ca.key").replace(directory / "ca.key")
    assert_failure_changes_nothing(directory, ["host1", "host2"])


@pytest.mark.parametrize("is_first_run", [True, False])
@pytest.mark.parametrize("invalid_host", ["host_3", "10.0.0.256", "token", "ca.key"])
def test_invalid_later_host_changes_nothing(tmp_path: Path, invalid_host: str, is_first_run: bool) -> None:
    directory = tmp_path / "credentials"
    directory.mkdir()
    if not is_first_run:
        subprocess.run(["sh", SCRIPT, directory, "host1"], check=True)
    assert_failure_changes_nothing(directory, ["host1", "host2", invalid_host])


def test_renewal_replaces_only_key_and_certificate(tmp_path: Path) -> None:
    subprocess.run(["sh", SCRIPT, tmp_path, "host1", "::1"], check=True)
    (tmp_path / "host1/compute.env").write_text("NODE_ARGUMENTS=")
    old_files = read_files(tmp_path)
    subprocess.run(["sh", SCRIPT, tmp_path, "host1", "host1"], check=True)
    changed_paths = {path for path, _ in old_files.items() ^ read_files(tmp_path).items()}
    assert changed_paths == {tmp_path / "host1/host.key", tmp_path / "host1/host.crt"}
    assert {path.stat().st_mode & 0o777 for path in changed_paths} == {0o600}
    ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(tmp_path / "host1/host.crt", tmp_path / "host1/host.key")
    subprocess.run(["openssl", "verify", "-CAfile", "ca.crt", "host1/host.crt"], cwd=tmp_path, check=True)
