"""Miniatures of the published products that have a profile, with their names, dimensions and units."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path

import netCDF4
import numpy as np
import rasterio

DIMENSION_LENGTHS = {"time": 1, "y": 4, "x": 3, "scans": 2, "corner": 5, "scanline": 4, "ground_pixel": 3}
"""Any other dimension has the length 6."""

SECONDS = "seconds since 2020-01-01"
FIRST_TIME = "2020-01-01T00:01:40"
"""The earliest time of every sample: 100 SECONDS."""
JULIAN = {"calendar": "julian"}
TAI93_FIRST_TIME = 851_990_510


@dataclass(frozen=True)
class Variable:
    """The values count up from `first`, by `step`."""

    dimensions: str
    units: str = ""
    first: float = 1
    step: float = 1
    attributes: Mapping[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Sample:
    profiles: tuple[str, ...]
    """The profiles that must apply."""
    variables: Mapping[str, Variable]
    """By path. The first is the expected latitude. A sample without variables is a GeoTIFF."""
    attributes: Mapping[str, str | int] = field(default_factory=dict)
    granule_key: str | None = None
    file_name: str = "renamed.nc"

    def write_file(self, directory: Path) -> Path:
        path = directory / self.file_name
        (self._write_netcdf if self.variables else self._write_geotiff)(path)
        return path

    def _write_geotiff(self, path: Path) -> None:
        with rasterio.open(
            path, "w", "GTiff", 3, 4, 1, "EPSG:4326", rasterio.Affine(1, 0, 20, 0, -1, 11), "uint8"
        ) as raster:
            raster.write(np.ones((1, 4, 3), "u1"))
            raster.update_tags(**self.attributes)

    def _write_netcdf(self, file_path: Path) -> None:
        with netCDF4.Dataset(file_path, "w") as dataset:
            dataset.setncatts(self.attributes)
            for path, variable in self.variables.items():
                names = variable.dimensions.split()
                for name in set(names) - set(dataset.dimensions):
                    dataset.createDimension(name, DIMENSION_LENGTHS.get(name, 6))
                stored = dataset.createVariable(path, "f8", names)
                stored.setncatts({"units": variable.units, **variable.attributes})
                stored[...] = variable.first + variable.step * np.arange(stored.size).reshape(stored.shape)


def create_pair(lat_path: str, dimensions: str, first: float = 10) -> dict[str, Variable]:
    """Return a latitude, and the longitude whose path corresponds to lat_path."""
    group, separator, name = lat_path.rpartition("/")
    for old, new in (("atitude", "ongitude"), ("ATITUDE", "ONGITUDE"), ("lat", "lon"), ("Lat", "Lon"), ("LAT", "LON")):
        name = name.replace(old, new)
    return {
        lat_path: Variable(dimensions, "degrees_north", first, 0.5),
        group + separator + name: Variable(dimensions, "degrees_east", first, 0.25),
    }


def create_time(dimensions: str, first: float = 100) -> Variable:
    return Variable(dimensions, SECONDS, first)


def create_fields(prefix: str, dimensions: str, **values: int) -> dict[str, Variable]:
    return {prefix + name: Variable(dimensions, "", value, 0) for name, value in values.items()}


def create_swath(lat_path: str = "lat", measurement_path: str = "value") -> dict[str, Variable]:
    return {**create_pair(lat_path, "y x"), measurement_path: Variable("y x", "K")}


def create_track(lat_path: str = "lat", measurement_path: str = "value", dimension: str = "n") -> dict[str, Variable]:
    return {**create_pair(lat_path, dimension), measurement_path: Variable(dimension, "K")}


def create_aura_swath(name: str, measurement: str, first: float = 10) -> dict[str, Variable]:
    group = f"HDFEOS/SWATHS/{name}/"
    return {
        **create_pair(group + "Geolocation Fields/Latitude", "n", first),
        group + "Geolocation Fields/Time": Variable("n", "s", TAI93_FIRST_TIME),
        group + "Geolocation Fields/SecondsInDay": Variable("n", "s", 7),
        group + "Data Fields/" + measurement: Variable("n", "K"),
    }


def create_julian_sample(profile: str, attributes: Mapping[str, str], file_name: str = "renamed.nc") -> Sample:
    """Return a grid whose calendar would move its Gregorian date by 13 days."""
    time = Variable("time", SECONDS, 100, attributes=JULIAN)
    grid = {"lat": Variable("lat", "degrees_north"), "lon": Variable("lon", "degrees_east"), "time": time}
    return Sample((profile,), {**grid, "precipitation": Variable("time lon lat", "mm/hr")}, attributes, None, file_name)


def create_scene_sample(profile: str, file_name: str, granule_key: str) -> Sample:
    return Sample((profile,), {}, {"time_coverage_start": FIRST_TIME}, granule_key, file_name)


def create_tropomi_swath(group: str, delta_time: Variable) -> dict[str, Variable]:
    return {
        **create_pair(group + "latitude", "time scanline ground_pixel"),
        **create_pair(group + "satellite_latitude", "time scanline", 40),
        group + "time": create_time("time", 0),
        group + "delta_time": delta_time,
        group + "qa_value": Variable("time scanline ground_pixel"),
    }


TROPOMI_OFFSET = Variable("time scanline", "milliseconds", 100_000, 840)
GPM_HEADER = "AlgorithmVersion=9;\nSatelliteName=GPM;\nInstrumentName=GMI;\nGranuleNumber=000144;\n"
METOP_ORBIT: Mapping[str, str | int] = {"source": "MetOp-B ASCAT", "orbit_number": 48038, "start_orbit_number": 48038}
START = {"time_coverage_start": "2020-01-01T00:01:00Z"}

SAMPLES = {
    "ghrsst": Sample(
        ("GHRSST L2P and L3",),
        {
            **create_swath(),
            "time": create_time("time", 60),
            "sst_dtime": Variable("time y x", "second", 40),
            "adi_dtime_from_sst": Variable("time y x", "hour"),
        },
    ),
    "tropomi": Sample(
        ("Sentinel-5P TROPOMI",),
        create_tropomi_swath("", Variable("time scanline", "milliseconds since 2020-01-01", 100_000, 840)),
        {"sensor": "TROPOMI", "orbit": 7293},
        "Sentinel-5P/TROPOMI/7293",
    ),
    "tropomi_from_xarray": Sample(
        ("Sentinel-5P TROPOMI without global attributes", "Sentinel-5P TROPOMI dimensions"),
        {
            **create_tropomi_swath("", TROPOMI_OFFSET),
            "scanline": Variable("scanline"),
            "ground_pixel": Variable("ground_pixel"),
        },
    ),
    "tropomi_group": Sample(("Sentinel-5P TROPOMI group PRODUCT",), create_tropomi_swath("PRODUCT/", TROPOMI_OFFSET)),
    "tempo": Sample(
        ("TEMPO Level 2",),
        {**create_swath("geolocation/latitude", "product/column"), "geolocation/time": create_time("y")},
        {"project": "TEMPO", "scan_num": 5, "granule_num": 8},
        "Intelsat 40e/TEMPO/5/8",
    ),
    "jason": Sample(
        ("Jason and SARAL geophysical data records", "Altimeter pass"),
        {
            **create_track(),
            **create_pair("lat_20hz", "n x"),
            "time": create_time("n"),
            "time_20hz": create_time("n x", 99),
            "range_20hz": Variable("n x", "m"),
        },
        {"mission_name": "Jason-1", "cycle_number": 1, "pass_number": 2},
        "Jason-1/altimeter/1/2",
    ),
    "sentinel6": Sample(
        ("Sentinel-6, Jason-3 and SWOT nadir records in groups",),
        {
            **create_track("data_01/latitude", "data_01/ku/swh"),
            **create_track("data_20/ku/latitude", "data_20/ku/swh", "m"),
            "data_01/time": create_time("n"),
            "data_20/ku/time": create_time("m", 99),
        },
    ),
    "sentinel3": Sample(
        ("Sentinel-3 SRAL and Envisat RA-2 Level 2",),
        {
            **create_track("lat_01", "ssha_01_ku", "time_01"),
            **create_track("lat_20_ku", "ssha_20_ku", "time_20_ku"),
            "time_01": create_time("time_01"),
            "time_20_ku": create_time("time_20_ku", 99),
        },
    ),
    "swot": Sample(
        ("SWOT low-rate sea surface height", "Altimeter times in UTC and TAI"),
        {
            **create_swath("latitude", "ssh_karin"),
            **create_pair("latitude_avg_ssh", "y x", 11),
            "time": create_time("y"),
            "time_tai": create_time("y", 140),
        },
        {"cycle_number": 368, "pass_number": 12},
        "SWOT/KaRIn/368/12",
    ),
    "swot_raster": Sample(
        ("SWOT raster",),
        {**create_swath(), "illumination_time": create_time("y x"), "illumination_time_tai": create_time("y x", 140)},
        {"cycle_number": 406, "pass_number": 23, "scene_number": 131},
        "SWOT/KaRIn/406/23/scene 131",
    ),
    "mls": Sample(
        ("Aura MLS Level 2",),
        create_aura_swath("O3", "L2gpValue")
        | create_aura_swath("O3 column", "L2gpValue")
        | create_aura_swath("O3-APriori", "L2gpValue"),
    ),
    "omi": Sample(
        ("HDF-EOS5 swaths of Aura MLS, OMI, HIRDLS and TES", "Aura OMI orbit"),
        create_aura_swath("ColumnAmountNO2", "ColumnAmountNO2")
        | create_pair("HDFEOS/SWATHS/ColumnAmountNO2/Geolocation Fields/SpacecraftLatitude", "n", 40),
        granule_key="Aura/OMI/7831",
        file_name="OMI-Aura_L2-OMNO2_2020m0101t0001-o07831_v003-2020m0102t000000.he5",
    ),
    "glm": Sample(
        ("GOES GLM", "GOES GLM events, groups and flashes"),
        {
            **create_track("event_lat", "event_energy"),
            **create_track("flash_lat", "flash_energy", "flashes"),
            "event_time_offset": create_time("n"),
            "flash_time_offset_of_first_event": create_time("flashes", 99),
            "product_time": create_time("", 60),
        },
        {"title": "GLM L2 Lightning Detections: Events, Groups, and Flashes", "platform_ID": "G16", **START},
        "G16/GLM/2020-01-01T00:01:00Z",
    ),
    "abi": Sample(
        ("GOES ABI scene", "GOES fixed grid"),
        {
            **create_swath(),
            "goes_imager_projection": Variable(""),
            "t": Variable("", SECONDS, 100, attributes={"standard_name": "time"}),
            "t_star_look": create_time("", 7),
        },
        {"dataset_name": "OR_ABI-L2-CMIPM2-M6C05_G16_s20200010001400_e20200010001460_c20200010001520.nc"},
        "G16/ABI/M2/20200010001",
    ),
    "abi_geotiff": Sample(
        ("GOES ABI scene as GeoTIFF",),
        {},
        {"NC_GLOBAL#time_coverage_start": FIRST_TIME, "NC_GLOBAL#time_coverage_end": "2020-01-01T00:01:46"},
        "G16/ABI/M2/20200010001",
        "OR_ABI-L2-CMIPM2-M6C05_G16_s20200010001400_e20200010001460_c20200010001520_CMI.tif",
    ),
    "smap_salinity": Sample(
        ("SMAP Level 2B salinity and wind",),
        {**create_swath(), "row_time": Variable("x", "UTC seconds of day", 100)},
        {"REV_START_TIME": "2019-365T23:31:44.000", "REVNO": "865"},
        "SMAP/radiometer/865",
    ),
    "smap_soil_moisture": Sample(
        ("SMAP Level 3 soil moisture",),
        {
            **create_swath("Soil_Moisture_Retrieval_Data_AM/latitude", "Soil_Moisture_Retrieval_Data_AM/tb"),
            **create_swath("Soil_Moisture_Retrieval_Data_PM/latitude_pm", "Soil_Moisture_Retrieval_Data_PM/tb_pm"),
            "Soil_Moisture_Retrieval_Data_AM/tb_time_seconds": create_time("y x"),
        },
    ),
    "hsaf": Sample(
        ("H SAF soil moisture time series",),
        {
            **create_track(),
            "time": create_time("n"),
            "doy": Variable("days", "days"),
            "advf_snow_prob": Variable("n days", "%"),
        },
    ),
    "ascat_winds": Sample(
        ("ASCAT winds",),
        {**create_swath("lat", "wvc_index"), "time": create_time("y x")},
        METOP_ORBIT,
        "MetOp-B/ASCAT/48038",
    ),
    "ascat_soil_moisture": Sample(
        ("ASCAT soil moisture",),
        {**create_swath(), "utc_line_nodes": create_time("y")},
        METOP_ORBIT,
        "MetOp-B/ASCAT/48038",
    ),
    "imerg": create_julian_sample("IMERG", {"FileHeader": "DOIshortName=3IMERGHH;\nAlgorithmID=3IMERGHH;\n"}),
    "imerg_title": create_julian_sample("IMERG by title", {"title": "GPM IMERG Final Precipitation L3 1 day"}),
    "imerg_doi": create_julian_sample("IMERG by DOI", {"DOI": "10.5067/GPM/IMERGDF/DAY/07"}),
    "imerg_grid": create_julian_sample("IMERG by grid header", {"GridHeader": "BinMethod=ARITHMETIC_MEAN;\n"}),
    "imerg_name": create_julian_sample("IMERG by file name", {}, "3B-DAY.MS.MRG.3IMERG.20200101.V07B.nc4"),
    "ncei": create_julian_sample("NCEI templates", {"ncei_template_version": "NCEI_NetCDF_Grid_Template_v2.0"}),
    "nodc": create_julian_sample("NODC templates", {"nodc_template_version": "NODC_NetCDF_Grid_Template_v1.1"}),
    "gfs": create_julian_sample("NOAA GFS history files", {"source": "FV3GFS"}),
    "ufs": Sample(
        ("NOAA UFS history files",),
        {
            **create_pair("lat", "y grid_xt"),
            "grid_xt": Variable("grid_xt"),
            "time": Variable("time", SECONDS, 100, attributes=JULIAN),
            "time_iso": Variable("characters"),
            "tmp": Variable("time y grid_xt", "K"),
        },
    ),
    "meop": Sample(("Argo format",), {**create_track("LATITUDE"), "JULD": Variable("n", SECONDS, 100, 1, JULIAN)}),
    "gpm": Sample(
        ("GPM and TRMM orbit", "GPM and TRMM swaths"),
        {
            **create_swath("S1/Latitude", "S1/Tc"),
            **create_pair("S1/SCstatus/SClatitude", "y", 40),
            **create_fields("S1/ScanTime/", "y", Year=2020, Month=1, DayOfMonth=1, DayOfYear=1),
            **create_fields("S1/ScanTime/", "y", Hour=0, Minute=1, Second=40, MilliSecond=0, SecondOfDay=100),
            "S1/navigation/timeMidScan": Variable("y", "s", 1e9),
        },
        {"FileHeader": GPM_HEADER},
        "GPM/GMI/144",
    ),
    "gpm_flattened": Sample(
        ("GPM and TRMM swaths without groups",),
        {**create_swath(), "time": Variable("y", SECONDS, 100, 0), "timeMidScan": Variable("y", "s", 1e9)},
    ),
    "tropics": Sample(
        ("TROPICS and Tomorrow.io sounders",),
        create_swath("latitude", "flagOutlierTimestamp")
        | create_fields("", "x", Year=2020, Month=1, Day=1, Hour=0, Minute=1, Second=40, Millisecond=0),
        START,
    ),
    "mirs": Sample(
        ("NOAA MiRS",),
        {
            **create_swath("Latitude"),
            **create_fields("ScanTime_", "y", year=2020, doy=1, hour=0, minute=1),
            "ScanTime_UTC": Variable("y", "seconds", 100),
        },
        {"satellite_name": "NPP", "instrument_name": "ATMS", "start_orbit_number": 50120, **START},
        "NPP/ATMS/50120",
    ),
    "smos": Sample(
        ("SMOS Level 2 salinity",),
        {**create_track("Latitude", "SSS_corr"), "Mean_acq_time": Variable("n", "dd", 7305 + 100 / 86_400, 0.001)},
    ),
    "ocean_colour": Sample(
        ("NASA ocean colour Level 2",),
        {
            **create_swath("navigation_data/latitude", "geophysical_data/chlor_a"),
            **create_pair("scan_line_attributes/clat", "y", 11),
            **create_fields("scan_line_attributes/", "y", year=2020, day=1, msec=100_000),
        },
        START,
    ),
    "pace": Sample(
        ("NASA ocean colour Level 2",),
        {
            **create_swath("navigation_data/latitude", "geophysical_data/chlor_a"),
            **create_fields("scan_line_attributes/", "y", year=2020, day=1, msec=100_000),
            "scan_line_attributes/time": create_time("y"),
        },
    ),
    "ocean_colour_flattened": Sample(
        ("NASA ocean colour Level 2 without groups",),
        create_swath("latitude", "l2_flags") | create_fields("", "y", year=2020, day=1, msec=100_000),
    ),
    "viirs": Sample(
        ("NASA VIIRS Level 1 and atmosphere Level 2",),
        {
            **create_swath("geolocation_data/latitude", "geolocation_data/height"),
            "scan_line_attributes/scan_start_time": create_time("scans", 99),
            "scan_line_attributes/ev_mid_time": create_time("scans"),
            "navigation_data/orb_time": create_time("n", 7),
        },
        START,
    ),
    "viirs_flattened": Sample(
        ("NASA VIIRS Level 1 without groups",),
        {**create_swath(), "scan_start_time": create_time("scans", 99), "ev_mid_time": create_time("scans")},
    ),
    "sounder": Sample(
        ("Sounder SIPS AIRS, CrIS and ATMS",),
        {
            **create_swath(),
            **create_pair("fov_lat", "y x corner"),
            "fov_radiance": Variable("y x corner", "K"),
            "obs_time_tai93": Variable("y x", "seconds since 1993-01-01", TAI93_FIRST_TIME),
            "scan_mid_time": Variable("y", "seconds since 1993-01-01", TAI93_FIRST_TIME + 4),
        },
    ),
    "oco": Sample(
        ("OCO and ACOS Lite XCO2",),
        {
            **create_track("latitude", "xco2"),
            **create_pair("vertex_latitude", "n corner"),
            "time": create_time("n"),
            "date": Variable("n fields"),
        },
    ),
    "oco_sif": Sample(
        ("OCO Lite SIF",),
        {
            **create_track("Latitude", "SIF_740nm"),
            **create_pair("Geolocation/latitude", "n"),
            "Delta_Time": create_time("n"),
            "Geolocation/time_tai93": Variable("n", "seconds since 1993-01-01", TAI93_FIRST_TIME),
        },
    ),
    "icesat2": Sample(
        ("ICESat-2 along-track products", "ICESat-2 granule"),
        {
            **create_track("gt1l/land_segments/latitude", "gt1l/land_segments/terrain/h_te_mean"),
            "gt1l/land_segments/delta_time": create_time("n"),
            "orbit_info/sc_orient_time": create_time("time", 7),
        },
        {"fileName": "ATL08_20200101000140_00790602_006_01.h5"},
        "ICESat-2/ATLAS/00790602",
    ),
    "cygnss": Sample(
        ("CYGNSS Level 1",),
        {
            **create_swath("sp_lat", "ddm_nbrcs"),
            **create_pair("sc_lat", "y", 40),
            "ddm_timestamp_utc": create_time("y"),
            "pvt_timestamp_utc": create_time("y", 99),
        },
    ),
    "argo": Sample(
        ("Argo profiles",),
        {
            **create_track("LATITUDE"),
            "JULD": create_time("n"),
            "JULD_LOCATION": create_time("n", 7),
            "MTIME": Variable("n x", "days"),
        },
    ),
    "arm": Sample(
        ("ARM datastreams",),
        {
            **create_pair("lat", ""),
            "value": Variable("n", "K"),
            "base_time": create_time("", 60),
            "time_offset": Variable("n", "seconds", 40),
        },
    ),
    "madis": Sample(
        ("MADIS observations",),
        {**create_track(), "timeObs": create_time("n"), "timeNominal": create_time("n", 7), "invTime": Variable("n")},
    ),
    "glider": Sample(
        ("IOOS gliders",),
        {
            **create_track("latitude"),
            **create_pair("lat_uv", "n", 11),
            **create_pair("precise_lat", "n x"),
            "time": create_time("n"),
            "time_uv": create_time("n", 7),
            "precise_time": create_time("n x", 99),
        },
    ),
    "roms_observations": Sample(
        ("ROMS observations",),
        {
            "obs_lat": Variable("n"),
            "obs_lon": Variable("n"),
            "obs_provenance": Variable("n"),
            "obs_time": create_time("n"),
            "survey_time": create_time("surveys", 7),
        },
    ),
    "gfdl_step": Sample(
        ("GFDL time averages",),
        {
            **create_track(),
            "time": create_time(""),
            "average_T1": create_time("", 7),
            "average_T2": create_time("", 193),
            "average_DT": Variable("", "seconds", 186),
        },
    ),
    "hycom": Sample(
        ("HYCOM",),
        {**create_track(), "time": create_time("time"), "tau": Variable("time", "hours since analysis", 3)},
        {"source": "HYCOM archive file"},
    ),
    "fvcom": Sample(
        ("FVCOM",),
        {**create_track(), **create_track("latc", "u", "elements"), "time": create_time("")},
        {"source": "FVCOM_3.0"},
    ),
    "landsat": create_scene_sample(
        "Landsat scene", "LC08_L1TP_016037_20200101_20200114_01_RT_B4.tif", "Landsat 8/imager/016037/20200101"
    ),
    "sentinel2_tile": create_scene_sample(
        "Sentinel-2 tile", "T33UUP_20200101T000140_B04_10m.tif", "Sentinel-2/MSI/33UUP/20200101T000140"
    ),
    "sentinel2_product": create_scene_sample(
        "Sentinel-2 product",
        "S2B_MSIL2A_20200101T000140_N0500_R122_T33UUP_20230425T083012.tif",
        "Sentinel-2/MSI/33UUP/20200101T000140",
    ),
    "hls": create_scene_sample(
        "Harmonized Landsat Sentinel-2 tile",
        "HLS.S30.T11SPC.2020001T000140.v2.0.B04.tif",
        "HLS/S30/11SPC/2020001T000140",
    ),
    "modis": create_scene_sample(
        "MODIS and VIIRS land tile", "MOD09GA.A2020001.h08v05.061.2020324080000.tif", "MOD/h08v05/2020001"
    ),
}
