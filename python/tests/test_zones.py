"""Zones and stations, against shapely and pandas."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import shapely
import xarray as xr
from random_queries.extended_grid import compute_distances

import kelvin

AGGREGATES = {"total": {"op": "sum", "value": "value"}, "readings": {"op": "count"}}
SHAPES = {
    'Côte "d", Ivoire': shapely.box(0, 0, 25, 20).difference(shapely.box(5, 5, 10, 10)),
    "=1+1": shapely.MultiPolygon([shapely.box(20, 10, 40, 15), shapely.Point(30, 3).buffer(2)]),
    "-99": shapely.box(100, 50, 110, 60),
    "null": None,
}


@pytest.fixture(scope="module")
def client(cluster):
    return cluster.create_client()


@pytest.fixture(scope="module")
def table(client, tmp_path_factory):
    """Ingest a tile per day, and return the readings."""
    directory, random, tables, count = tmp_path_factory.mktemp("points"), np.random.default_rng(2), [], 40_000
    for day in pd.date_range("2026-01-01", periods=3):
        columns = {"lat": random.uniform(0, 20, count), "lon": random.uniform(0, 40, count)}
        columns |= {"value": random.integers(0, 1000, count).astype(float), "distance": np.full(count, -1.0)}
        tables.append(pd.DataFrame(columns | {"time": day}))
        dataset = xr.Dataset({name: ("point", column) for name, column in tables[-1].items()})
        dataset.set_coords(["lat", "lon", "time"]).to_netcdf(directory / f"{day:%Y%m%d}.nc")
    client.ingest("sites", directory)
    return pd.concat(tables, ignore_index=True)


def create_features(shapes):
    features = [
        {"type": "Feature", "properties": {"name": name}, "geometry": shape and shape.__geo_interface__}
        for name, shape in shapes.items()
    ]
    return {"type": "FeatureCollection", "features": features}


def create_query(shapes, **zones):
    zones = {"features": create_features(shapes), "id": "name"} | zones
    return {"dataset": "sites", "grid": {"zones": zones}, "aggregates": AGGREGATES}


def join_zones(table, shapes):
    """Return a row per reading and zone that contains it."""
    tree = shapely.STRtree(shapely.points(table.lon, table.lat))
    zones, readings = tree.query(list(shapes.values()), "contains")
    return table.iloc[readings].assign(zone=pd.Categorical.from_codes(zones, list(shapes)))


def create_circles(count, radius_degrees, vertex_count):
    centers = shapely.points(np.random.default_rng(count).uniform([0, 0], [40, 20], (count, 2)))
    return dict(enumerate(shapely.buffer(centers, radius_degrees, quad_segs=vertex_count // 4), 1000))


@pytest.mark.parametrize("strategy", ["auto", "replicated", "partitioned", "hybrid"])
@pytest.mark.parametrize("shapes", [SHAPES, create_circles(300, 6, 12)], ids=["few", "overlapping"])
def test_a_reading_counts_in_each_zone(client, table, shapes, strategy):
    aggregates = AGGREGATES | {"middle": {"op": "median", "value": "value"}}
    result = client.query(create_query(shapes) | {"aggregates": aggregates, "strategy": strategy})
    expected = join_zones(table, shapes).groupby("zone", observed=False).value
    assert result.zone.values.tolist() == list(shapes)
    np.testing.assert_array_equal(result.total, expected.sum())
    np.testing.assert_array_equal(result.readings, expected.count())
    np.testing.assert_array_equal(result.middle, expected.median())


def test_stations_have_a_distance(client, table):
    stations = {"a": shapely.Point(10, 10), "b": shapely.Point(10.5, 10.2), "c": shapely.Point(-0.1, 0)}
    nearest = {"op": "best", "score": "-distance", "values": ["value", "distance"]}
    query = create_query(stations | {"box": shapely.box(0, 0, 1, 1)}, radius_m=100_000)
    result = client.query(query | {"aggregates": AGGREGATES | {"nearest": nearest}, "where": "value > 100"})
    selected = table[table.value > 100]
    for name, station in stations.items():
        distances = compute_distances(selected.lat, selected.lon, station.x, station.y)
        assert result.total.sel(zone=name) == selected.value[distances <= 100_000].sum()
        assert result.nearest_value.sel(zone=name) == selected.value.iloc[distances.argmin()]
        assert result.nearest_distance.sel(zone=name) == pytest.approx(distances.min(), rel=1e-12)
    assert result.nearest_distance.units == "m"
    assert result.readings.sel(zone="box") > 0
    assert result.nearest_distance.sel(zone="box").isnull()
    # The radius is inclusive, and without points the name is the dataset's variable.
    radius_m = result.nearest_distance.sel(zone="a").item()
    assert client.query(create_query(stations, radius_m=radius_m) | {"where": "value > 100"}).readings[0] == 1
    assert client.query(create_query(SHAPES) | {"aggregates": {"d": {"op": "max", "value": "distance"}}}).d[0] == -1


def test_extended_series_starts_from_the_kept_state(client, table):
    query = create_query(SHAPES)
    query["grid"]["time_step"] = "P1D"
    for end in ("2026-01-03", "2026-01-03", "2026-01-04"):
        handle = client.submit(query | {"time": ["2026-01-01", end]})
        result = handle.get_result(release=True)
    assert handle.get_status()["stats"]["bytes_reused"] > 0
    expected = join_zones(table, SHAPES).groupby(["time", "zone"], observed=False).value.sum()
    np.testing.assert_array_equal(result.total.values.ravel(), expected)
    # Other geometry under the same labels must not use that state.
    other_shapes = dict(zip(SHAPES, reversed(SHAPES.values()), strict=True))
    query["grid"]["zones"]["features"] = create_features(other_shapes)
    np.testing.assert_array_equal(client.query(query | {"time": ["2026-01-01", end]}).total, result.total[:, ::-1])


@pytest.mark.parametrize("has_steps", [False, True])
def test_every_output_has_the_same_values(cluster, client, table, tmp_path, has_steps):
    (tmp_path / "zones.geojson").write_text(json.dumps(create_features(SHAPES)))
    flags = ["--dataset", "sites", "--zones", tmp_path / "zones.geojson", "--zone-id", "name"]
    flags += ["--aggregate", "average=mean:value / 7", "--aggregate", "readings=count"]
    keys = ["zone"]
    if has_steps:
        flags += ["--time", "2026-01-01,2026-01-04", "--time-step", "P1D", "--group-by", "odd=value % 2:0,1"]
        keys = ["time", "odd", "zone"]
    for extension in ("zarr", "nc", "csv"):
        cluster.run_command("query", *flags, "--output", tmp_path / f"out.{extension}")
    stored = xr.open_zarr(tmp_path / "out.zarr", chunks=None).load()
    expected = join_zones(table.assign(odd=table.value % 2), SHAPES).groupby(keys, observed=False).size()
    np.testing.assert_array_equal(stored.readings.values.ravel(), expected)
    lazy = client.query(json.loads(stored.attrs["query"]), lazy=True)
    for result in (stored, lazy, xr.load_dataset(tmp_path / "out.nc")):
        assert result.zone.values.tolist() == list(SHAPES)
        assert result.average.dims == tuple(keys)
        np.testing.assert_array_equal(result.average, stored.average)
    rows = pd.read_csv(tmp_path / "out.csv", float_precision="round_trip", keep_default_na=False, na_values=[""])
    assert list(rows) == [*keys, "average", "readings"]
    assert rows.zone[:4].tolist() == ['Côte "d", Ivoire', "'=1+1", "-99", "null"]
    np.testing.assert_array_equal(rows.average, stored.average.values.ravel())
    np.testing.assert_array_equal(rows.readings, expected)
    if has_steps:
        assert rows.iloc[-1, :2].tolist() == ["2026-01-03T00:00:00Z", 1]
    (reply,) = cluster.run_command("query", *flags, "--output", tmp_path / "out.tif", status=2)
    assert "no raster" in reply["error"]["message"]


def test_csv_of_a_grid_replaces_only_an_unchanged_output(cluster, client, table, tmp_path):
    histogram = {"op": "histogram", "value": "value", "range": [0, 1000], "bins": 2}
    query = {"dataset": "sites", "bbox": [0, 0, 40, 20], "grid": {"resolution": 10}, "aggregates": {"h": histogram}}
    (tmp_path / "query.json").write_text(json.dumps(query))
    output = tmp_path / "out.csv"
    for _ in range(2):
        cluster.run_command("query", tmp_path / "query.json", "--output", output)
    rows = pd.read_csv(output, index_col=["lat", "lon"])
    assert list(rows) == ["h[250.0]", "h[750.0]"]
    np.testing.assert_array_equal(rows, client.query(query).h.values.reshape(-1, 2))
    assert rows.index[1] == (5, 15)
    with output.open("a") as file:
        file.write("a note\n")
    cluster.run_command("query", tmp_path / "query.json", "--output", output, status=2)
    assert output.read_text().endswith("a note\n")


def test_large_geometry_is_uploaded(cluster, client, table, tmp_path):
    shapes = create_circles(2000, 0.4, 64)
    expected = join_zones(table, shapes).groupby("zone", observed=False).value.sum()
    query = create_query(shapes)
    result = client.query(query)
    np.testing.assert_array_equal(result.total, expected)
    reference = json.loads(result.attrs["query"])["grid"]["zones"]
    assert client.upload_zones(query["grid"]["zones"]["features"], id="name") == reference

    (tmp_path / "query.json").write_text(json.dumps(query))
    (tmp_path / "zones.json").write_text(json.dumps(query["grid"]["zones"]["features"]))
    flags = [
        "--dataset",
        "sites",
        "--zones",
        tmp_path / "zones.json",
        "--zone-id",
        "name",
        "--aggregate",
        "total=sum:value",
    ]
    for arguments in ([tmp_path / "query.json"], flags):
        cluster.run_command("query", *arguments, "--output", tmp_path / "out.csv")
        np.testing.assert_array_equal(pd.read_csv(tmp_path / "out.csv", index_col="zone").total[list(shapes)], expected)
    (tile,) = client.list_tiles("kelvin.zones")

    query = query | {"grid": {"zones": reference}, "cache": False}
    for change in ({"boxes": [[0, 0, 9, 9]]}, {"length": 7}, {"ids": [1, 2]}, {"radius_m": 5}):
        with pytest.raises(kelvin.InvalidQueryError, match="does not describe the geometry"):
            client.query(query | {"grid": {"zones": reference | change}})
    node = next(node for node in cluster.get_status()["nodes"] if node["id"] == tile["replicas"][0])
    os.kill(node["pid"], signal.SIGKILL)
    np.testing.assert_array_equal(client.query(query).total, expected)
    cluster.run_command("cluster", "start-node", node["id"])
    client.upload_zones(create_features(SHAPES))
    cluster.run_command("dataset", "compact", "kelvin.zones")
    np.testing.assert_array_equal(client.query(query).total, expected)
    client.delete_tile("kelvin.zones", reference["hash"])
    with pytest.raises(kelvin.InvalidQueryError, match="has not been uploaded"):
        client.query(query)


@pytest.mark.parametrize(
    ("query", "message"),
    [
        (create_query(SHAPES, id="NAME"), r'no value for the property "NAME".*\["name"\]'),
        (
            create_query({1: shapely.box(0, 0, 1, 1), "1": shapely.box(0, 0, 1, 1)}),
            'zones 0 and 1 both have the id "1"',
        ),
        (create_query({"a": shapely.Point(0, 0)}), "needs radius_m"),
        (create_query(SHAPES, radius_m=5), "no Point"),
        (create_query({"a": shapely.Point(0, 0)}, radius_m=0), "radius_m must be in"),
        (create_query({"a": shapely.Point(500_000, 4_000_000)}, radius_m=1), "in degrees"),
        (create_query({"a": shapely.LineString([(0, 0), (1, 1)])}), "LineString"),
        (create_query({}), "no polygon and no point"),
        (create_query(SHAPES, features=shapely.box(0, 0, 1, 1)), "must be FeatureCollection"),
        (create_query(SHAPES) | {"footprints": True}, "footprints"),
        (create_query(SHAPES) | {"aggregates": {"zone": {"op": "count"}}}, '"zone" is both'),
        (create_query(SHAPES) | {"grid": create_query(SHAPES)["grid"] | {"resolution": 1}}, "resolution"),
    ],
)
def test_invalid_zones(client, table, query, message):
    with pytest.raises(kelvin.InvalidQueryError, match=message):
        client.query(query)


def test_regional_series_example(cluster_directory, tmp_path):
    project = Path(__file__).parents[1]
    command = [sys.executable, project / "examples" / "regional_series.py", cluster_directory, tmp_path / "series.png"]
    output = subprocess.check_output(command, env=os.environ | {"PYTHONPATH": str(project / "src")}, text=True)
    assert float(output.split(": ")[1].split()[0]) == pytest.approx(0.6, abs=0.02)
    assert (tmp_path / "series.png").read_bytes().startswith(b"\x89PNG")
