"""Writes the JPEG 2000 fixture. Run it with the repository's directory `tests` and the client on PYTHONPATH."""

from pathlib import Path

from formats.test_jpeg2000 import LOSSLESS, create_image, write_jp2

path = Path(__file__).parents[1] / "resources" / "fixtures" / "tiled.jp2"
write_jp2(path, create_image(1, "u2", 4, (70, 40)), f"{LOSSLESS} GMLJP2=NO BLOCKXSIZE=40 BLOCKYSIZE=40 RESOLUTIONS=3")
