import shutil
import subprocess
from pathlib import Path

from clusters.base import select_distribution

from kelvin.ingest import find_command


def test_another_build_in_the_same_directory_gets_its_own_caches(tmp_path: Path) -> None:
    """Unpacking an archive keeps its modification times, so only the build's id shows the change."""
    select_distribution()
    installation = shutil.copytree(Path(find_command()).parents[1], tmp_path / "kelvin")
    [earlier_directory] = (installation / "cache").iterdir()
    build_id_file = installation / "lib/build-id"
    build_id_file.write_text(f"{int(build_id_file.read_text()) + 1}\n")
    subprocess.run([installation / "bin/kelvin", "--version"], check=True)
    [directory] = set((installation / "cache").iterdir()) - {earlier_directory}
    assert (directory / "client.aot").exists()
