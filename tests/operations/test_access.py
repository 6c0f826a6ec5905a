"""Tokens, roles, TLS, secrets, hostile names and limits."""

import json
import re
import socket
import ssl
import subprocess
import urllib.request
from pathlib import Path

import pytest
from clusters.base import create_query
from clusters.deployment import Deployment


def add_user(deployment: Deployment, name: str, role: str) -> str:
    body = json.dumps({"role": role}).encode()
    return str(deployment.send_request("PUT", f"/v1/users/{name}", deployment.token, body).json()["token"])


def test_users_cancel_only_their_own_queries(deployment: Deployment) -> None:
    owner_token, other_token = add_user(deployment, "owner", "query"), add_user(deployment, "other", "ingest")
    for token in (owner_token, deployment.token):
        query = deployment.create_client(owner_token).submit(create_query())
        query.wait(progress=False)
        denial = deployment.run_command("queries", "cancel", query.id, token=other_token, status=1)[-1]
        assert denial["error"]["code"] == "forbidden"
        assert not query.get_status()["is_released"]
        assert deployment.run_command("queries", "cancel", query.id, token=token)[-1]["is_released"]


def test_replaced_and_revoked_tokens_fail_on_every_coordinator(deployment: Deployment) -> None:
    def get_statuses(token: str | None) -> set[int]:
        urls = [f"{endpoint}/v1/cluster" for endpoint in deployment.get_endpoints()]
        return {deployment.send_request("GET", url, token).status for url in urls}

    first_token, second_token = add_user(deployment, "leaver", "query"), add_user(deployment, "leaver", "admin")
    assert (get_statuses(first_token), get_statuses(second_token)) == ({401}, {200})
    deployment.run_command("user", "revoke", "leaver")
    assert get_statuses(second_token) == get_statuses(None) == {401}


def test_http_needs_tls_and_clients_verify_the_certificate(deployment: Deployment) -> None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    endpoint = deployment.get_endpoints()[0]
    with pytest.raises(OSError, match=r"closed|reset"):
        opener.open(endpoint.replace("https:", "http:") + "/health")
    with pytest.raises(OSError, match="CERTIFICATE_VERIFY_FAILED") as failure:
        opener.open(endpoint + "/health")
    assert isinstance(failure.value.args[0], ssl.SSLCertVerificationError)
    other_certificate = deployment.get_nodes("storage")[0].directory / "host.crt"
    error = deployment.run_command("dataset", "list", "--ca-file", other_certificate, status=1)[-1]["error"]
    assert "certificate" in error["message"]


def test_data_urls_need_their_ticket(deployment: Deployment) -> None:
    query = deployment.create_client().submit(create_query())
    query.wait(progress=False)
    page = deployment.send_request("GET", f"/v1/queries/{query.id}/slices", deployment.token).json()
    url, ticket = page["slices"][0]["urls"][0].split("?ticket=")
    assert url.startswith("https://")
    assert deployment.send_request("GET", f"{url}?ticket={ticket}", None).status == 200
    assert deployment.send_request("GET", url, None).status == 401
    assert deployment.send_request("GET", f"{url}1?ticket={ticket}", None).status in (401, 403)


def test_data_urls_end_with_their_token(deployment: Deployment) -> None:
    token = add_user(deployment, "uploader", "ingest")
    query = deployment.create_client(token).submit(create_query())
    query.wait(progress=False)
    download_url = deployment.send_request("GET", f"/v1/queries/{query.id}/slices", token).json()["slices"][0]["urls"][
        0
    ]
    upload_url = deployment.send_request("POST", "/v1/datasets/revoked/uploads", token).json()["urls"][0]
    assert deployment.send_request("GET", download_url, None).status == 200
    deployment.run_command("user", "revoke", "uploader")
    assert deployment.send_request("GET", download_url, None).status == 401
    assert deployment.send_request("PUT", upload_url, None, bytes(100)).status == 401


def test_nodes_of_the_documented_installation_speak_tls(deployment: Deployment) -> None:
    context = ssl.create_default_context(cafile=deployment.ca_file)
    for node in deployment.get_status()["nodes"]:
        host, port = node["address"].rsplit(":", 1)
        with (
            socket.create_connection((host, int(port))) as plain,
            context.wrap_socket(plain, server_hostname=host) as tls,
        ):
            assert tls.version() == "TLSv1.3"


def test_storage_nodes_may_optimize_the_cipher(deployment: Deployment) -> None:
    """Only the compiler of tier 4 uses the processor's AES instructions."""
    process = deployment.get_nodes("storage")[0].process
    assert process
    command = [str(Path(f"/proc/{process.pid}/exe").resolve().with_name("jcmd")), str(process.pid)]
    assert re.search(r"TieredStopAtLevel += 4", subprocess.check_output([*command, "VM.flags", "-all"], text=True))
    assert "com/sun/crypto/*.*" in subprocess.check_output([*command, "Compiler.directives_print"], text=True)


def test_nodes_get_untranslated_system_errors(deployment: Deployment) -> None:
    """A full disk is known only by the C library's message, which LANGUAGE selects before any other variable."""
    for node in deployment.nodes:
        assert node.process
        assert b"LANGUAGE=C" in Path(f"/proc/{node.process.pid}/environ").read_bytes().split(b"\0")


def test_secrets_are_not_in_logs_arguments_or_data_directories(deployment: Deployment) -> None:
    token = add_user(deployment, "reader", "query")
    deployment.create_client(token).query(create_query(), progress=False)
    assert deployment.send_request("GET", "/v1/cluster", token + "-mistyped").status == 401
    paths = [*deployment.directory.glob("*.log")]
    for node in deployment.nodes:
        assert node.process
        paths += [Path(f"/proc/{node.process.pid}/cmdline"), *node.data_directory.glob("raft/**/log_*")]
    assert len(paths) >= 2 * len(deployment.nodes) + 3
    for path in paths:
        content = path.read_bytes()
        for secret in (token, deployment.token, (deployment.directory / "secret").read_text().strip(), "ticket="):
            assert secret.encode() not in content, path


def test_names_do_not_become_paths(deployment: Deployment, tmp_path: Path) -> None:
    for name in ("..%2Fescaped", "%2Fescaped", "a%2F..%2F..%2Fescaped", "escaped%00"):
        assert deployment.send_request("POST", f"/v1/datasets/{name}/uploads", deployment.token).status == 400

    client = deployment.create_client()
    query = client.submit(create_query())
    query.wait(progress=False)
    for key in ("..%2F..%2F..%2Fsecret", "%2Fetc%2Fpasswd", "sst_mean/..%2F..%2Fhost.key"):
        url = f"/v1/queries/{query.id}/result.zarr/{key}"
        assert deployment.send_request("GET", url, deployment.token).status == 404
    hostile_query = create_query() | {"aggregates": {"../escaped": {"op": "count"}}}
    assert (
        deployment.send_request("POST", "/v1/queries", deployment.token, json.dumps(hostile_query).encode()).status
        == 400
    )

    source = tmp_path / "points.nc"
    query.get_result(progress=False)[["sst_mean"]].isel(lat=slice(8), lon=slice(8)).to_netcdf(source)
    tile_id = "../../../escaped"
    deployment.run_command("ingest", "names", source, "--tile-id", tile_id, "--time", "2026-01-01T00:00:00Z")
    assert [tile["tile_id"] for tile in client.list_tiles("names")] == [tile_id]
    assert not [*deployment.directory.parent.glob("**/*escaped*")]


@pytest.mark.parametrize(
    ("change", "expected_status"),
    [
        ({"where": " " * (1 << 20)}, 413),
        ({"where": "(" * 2000 + "1" + ")" * 2000}, 400),
        ({"grid": {"width": 4_000_001, "height": 1}}, 422),
        ({"grid": {"width": 250_000, "height": 250_000}}, 422),
    ],
    ids=["body", "expression depth", "grid width", "result size"],
)
def test_limits_are_enforced(deployment: Deployment, change: dict[str, object], expected_status: int) -> None:
    body = json.dumps(create_query() | change).encode()
    assert deployment.send_request("POST", "/v1/queries", deployment.token, body).status == expected_status
