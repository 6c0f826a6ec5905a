"""Builds the earlier releases from the Git history. Run as a module, it builds all of them."""

import fcntl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

RELEASE_COMMITS = ("d27fe60c", "4cb9b28", "d6359ce", "20aa34f")
"""The releases without segments, the latest first."""

SEGMENT_FEATURE_LEVELS = {"4f9e2dde": 4, "311653c5": 3}
"""The highest feature level of each release that writes segments, the latest first."""

SEGMENT_COMMITS = tuple(SEGMENT_FEATURE_LEVELS)

LATEST_FEATURE_LEVEL = 7
"""Of this checkout."""

_REPOSITORY = Path(__file__).resolve().parents[2]
_RELEASES_DIRECTORY = _REPOSITORY / "build/releases"
_CONCURRENT_BUILD_COUNT = 3


def build_release(commit: str) -> Path:
    """Return the directory of commit's sources. Only the first call builds them, which needs the network."""
    directory = _RELEASES_DIRECTORY / commit
    directory.mkdir(parents=True, exist_ok=True)
    with directory.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (directory / "build/stamp").exists():
            archive = subprocess.check_output(["git", "archive", commit], cwd=_REPOSITORY)
            subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
            subprocess.run([directory / "kelvin", "build"], check=True)
    return directory


if __name__ == "__main__":
    with ThreadPoolExecutor(_CONCURRENT_BUILD_COUNT) as pool:
        print(*pool.map(build_release, SEGMENT_COMMITS + RELEASE_COMMITS), sep="\n")
