channels: [conda-forge]
dependencies:
  - python=3.12
  - google-crc32c
  - matplotlib-base
  - mypy=1.17 # the build of 1.20.0 crashes on any input
  - netcdf4
  - numcodecs
  - numpy
  - pandas
  - pip
  - pytest
  - rasterio
  - ruff
  - setuptools
  - shellcheck
  - tqdm
  - urllib3
  - xarray
  - zarr
