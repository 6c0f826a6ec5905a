"""Writes the HDF4 fixtures. Run it with the repository's directory `tests` on PYTHONPATH."""

import subprocess
from contextlib import chdir
from pathlib import Path

import numpy as np
from formats.hdf4_files import SINUSOIDAL, Field, Structure, write_eos_file

# An HDF4 file records the path under which it was created.
with chdir(Path(__file__).parents[1] / "resources" / "fixtures"):
    values = np.arange(120, dtype="i2").reshape(10, 12)
    grid = Structure("grid", {"value": Field("YDim XDim", values, {"scale_factor": 0.5})}, SINUSOIDAL)
    plain = write_eos_file(Path("plain.hdf"), [grid])
    options = ["-m", "1", "-c", "*:4x5", "-t", "*:GZIP 1"]
    subprocess.run(["hrepack", "-i", plain, "-o", "chunked_grid.hdf", *options], check=True)
    plain.unlink()

    lats, lons = np.indices((2, 3), "f4")
    fields = {
        "Latitude": Field("along across", lats),
        "Longitude": Field("along across", lons),
        "Time": Field("along", np.array([8e8, 8e8 + 1])),
        "value": Field("rows columns", values),
    }
    Path("mapped_swath.hdf").unlink(missing_ok=True)
    maps = [("along", "rows", 2, 5), ("across", "columns", 2, 5)]
    write_eos_file(Path("mapped_swath.hdf"), [Structure("swath", fields, maps=maps)])
