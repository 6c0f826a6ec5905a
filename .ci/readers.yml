# The programs of ExternalToolsTest and an S3 server, apart from environment.yml because they need other library versions.
channels: [conda-forge]
dependencies:
  - cdo
  - libgdal-netcdf
  - nco
  - seaweedfs
  - sqlite>=3.50 # an older one overwrites the library that GDAL needs
