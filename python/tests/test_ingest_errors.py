"""`Client.ingest` without a cluster, mostly against a command that gives prepared output."""

import json
import pickle
from pathlib import Path

import pytest

import kelvin

FAILURE_LINE = json.dumps({"tile_id": "a.nc", "error": {"code": "invalid_input", "message": "not NetCDF"}})


def get_ingest_error(directory: Path, monkeypatch: pytest.MonkeyPatch, last_command: str) -> kelvin.KelvinError:
    """Run a command that reports one failed file, and then runs the shell code `last_command`."""
    script = directory / "kelvin"
    script.write_text(f"#!/bin/sh\necho '{FAILURE_LINE}'\n{last_command}\n")
    script.chmod(0o700)
    monkeypatch.setenv("KELVIN_COMMAND", str(script))
    with pytest.raises(kelvin.KelvinError) as failure:
        kelvin.connect("http://127.0.0.1:1", token="token").ingest("dataset", directory)
    return failure.value


@pytest.mark.parametrize(
    "last_command", ["kill -9 $$", """printf '{"tile_id": "b'; kill -9 $$""", "echo '# insufficient memory'; exit 1"]
)
def test_command_that_ends_early_is_no_ingest_error(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, last_command: str
) -> None:
    error = get_ingest_error(tmp_path, monkeypatch, last_command)
    assert not isinstance(error, kelvin.IngestError)
    assert "ended early" in str(error)


def test_ingest_error_survives_pickling(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    error = pickle.loads(pickle.dumps(get_ingest_error(tmp_path, monkeypatch, "exit 2")))
    assert isinstance(error, kelvin.IngestError)
    assert [(tile_id, cause.code, str(cause)) for tile_id, cause in error.failures] == [
        ("a.nc", "invalid_input", "not NetCDF")
    ]


def test_skipped_files_are_a_warning(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.warns(UserWarning, match="skipped 1 file"):
        get_ingest_error(tmp_path, monkeypatch, "echo 'skipped 1 file(s) of archive' >&2; exit 2")


def test_warnings_are_issued_although_a_file_failed(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.warns(UserWarning, match="b.nc: no units"):
        get_ingest_error(tmp_path, monkeypatch, "echo 'warning: b.nc: no units' >&2; exit 2")


def test_empty_path_ingests_nothing(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "unrelated.nc").touch()
    monkeypatch.chdir(tmp_path)
    with pytest.raises(kelvin.KelvinError, match="a path is empty"):
        kelvin.connect("http://127.0.0.1:1", token="token").ingest("dataset", [""])


def test_progress_bar_shows_why_an_upload_waits(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    script = tmp_path / "kelvin"
    script.write_text("#!/bin/sh\nsleep 0.5\necho 'waiting: a.nc: it is being compared' >&2\n")
    script.chmod(0o700)
    monkeypatch.setenv("KELVIN_COMMAND", str(script))
    kelvin.connect("http://127.0.0.1:1", token="token").ingest("dataset", tmp_path, progress=True)
    assert "waiting: a.nc: it is being compared" in capsys.readouterr().err
