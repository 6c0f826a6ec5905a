"""HTTP requests to the coordinators, with failover and retries."""

import ipaddress
import json
import math
import os
import ssl
import threading
import time
import uuid
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple, TypeVar
from urllib.parse import urlsplit

import urllib3

from kelvin.connections import MAX_IDLE_COUNT_PER_HOST, PlainConnectionPool, Response
from kelvin.errors import KelvinError, TransferInterruptedError, create_error, parse_error

JsonObject = dict[str, Any]
Parsed = TypeVar("Parsed")

TRANSIENT_CODES = {"unavailable", "not_leader", "timeout"}
CHUNK_KEY_HEADER = "kelvin-chunk-key"
_STOPPED_CLUSTER_TIMEOUT_SECONDS = 2.0
_SUSPICION_SECONDS = 20.0
_MAX_INTERRUPTION_COUNT = 10
"""How many attempts that fail after they have advanced start the retry timeout again."""


class Request(NamedTuple):
    """One attempt at one URL."""

    method: str
    url: str
    timeout_seconds: float
    headers: dict[str, str]
    body: bytes | None

    @property
    def host(self) -> str:
        return urlsplit(self.url).netloc


class Retry:
    """The backoff, deadline and attempt timeout of one logical request."""

    def __init__(self, timeout_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        self._deadline = time.monotonic() + timeout_seconds
        self._interruption_count = 0
        self._backoff_seconds = 0.01
        # Short, since a paused node accepts connections; it doubles so that a slow request completes.
        self.attempt_timeout_seconds = 1.5

    def wait_for_next_attempt(self, error: KelvinError) -> None:
        """Sleep until the next attempt, or raise `error` if the deadline has passed."""
        if isinstance(error, TransferInterruptedError) and self._interruption_count < _MAX_INTERRUPTION_COUNT:
            self._interruption_count += 1
            self._deadline = time.monotonic() + self._timeout_seconds
        if time.monotonic() >= self._deadline:
            raise error
        if error.code == "timeout":
            self.attempt_timeout_seconds = min(2 * self.attempt_timeout_seconds, 30.0)
        time.sleep(self._backoff_seconds)
        self._backoff_seconds = min(2 * self._backoff_seconds, 0.4)


class _ConnectionPools(NamedTuple):
    general: urllib3.PoolManager
    plain: PlainConnectionPool


class Transport:
    """Sends each request to whichever coordinator answers. Thread-safe, fork-safe and picklable."""

    def __init__(
        self,
        endpoints: Sequence[str],
        token: str,
        ca_file: Path | None,
        allow_plaintext: bool,
        retry_timeout_seconds: float,
        stopped_file: Path | None = None,
    ) -> None:
        """`stopped_file` exists while a local cluster is stopped."""
        self.endpoints = [_check_endpoint(endpoint, allow_plaintext) for endpoint in endpoints]
        self.token = token.strip()
        if not self.endpoints:
            raise create_error("invalid_input", "the list of endpoints is empty")
        if not (self.token and self.token.isascii() and self.token.isprintable()):
            raise create_error("unauthenticated", "the token is empty or not printable ASCII; see KELVIN_TOKEN")
        self.ca_file = ca_file
        self.allow_plaintext = allow_plaintext
        self.retry_timeout_seconds = retry_timeout_seconds
        self._pools_by_process_id: dict[int, _ConnectionPools] = {}
        self._stopped_file = stopped_file
        self._has_had_reply = False
        self._preferred_index = 0
        self._failure_times: dict[str, float] = {}

    def __reduce__(self) -> tuple[Any, ...]:
        return Transport, (self.endpoints, self.token, self.ca_file, self.allow_plaintext, self.retry_timeout_seconds)

    def copy_with_token(self, token: str) -> "Transport":
        return Transport(self.endpoints, token, self.ca_file, self.allow_plaintext, self.retry_timeout_seconds)

    def is_known_stopped(self) -> bool:
        """A client that has reached the cluster may have work there, so it waits for a restart."""
        return not self._has_had_reply and self._stopped_file is not None and self._stopped_file.exists()

    def create_retry(self) -> Retry:
        return Retry(self.retry_timeout_seconds)

    def request_json(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        wait_seconds: float = 0,
        retry: Retry | None = None,
        idempotency_key: str | None = None,
    ) -> JsonObject:
        return self.request_parsed(_parse_json, method, path, body, wait_seconds, retry, idempotency_key)

    def request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        wait_seconds: float = 0,
        retry: Retry | None = None,
    ) -> Response:
        return self.request_parsed(lambda response: response, method, path, body, wait_seconds, retry)

    def request_parsed(
        self,
        parse_response: Callable[[Response], Parsed],
        method: str,
        path: str,
        body: bytes | None = None,
        wait_seconds: float = 0,
        retry: Retry | None = None,
        idempotency_key: str | None = None,
        extra_headers: Mapping[str, str] | None = None,
    ) -> Parsed:
        """Send a request until it gets a definite reply. The server may hold it for `wait_seconds`.

        `parse_response` raises the code "unavailable" for a truncated or altered response, which causes a retry.
        """
        headers = {"Authorization": f"Bearer {self.token}", "Kelvin-Allow-Redirect": "true", **(extra_headers or {})}
        if method != "GET":
            headers |= {"Idempotency-Key": idempotency_key or uuid.uuid4().hex, "Content-Type": "application/json"}
        retry = retry or self.create_retry()
        index = self._preferred_index
        consecutive_refusal_count = 0
        untrusted_indices = set[int]()
        stopped_deadline = time.monotonic() + _STOPPED_CLUSTER_TIMEOUT_SECONDS if self.is_known_stopped() else math.inf
        while True:
            has_reply = False
            try:
                timeout_seconds = wait_seconds + retry.attempt_timeout_seconds
                response = self.send_once(method, self.endpoints[index] + path, timeout_seconds, headers, body)
                has_reply = self._has_had_reply = True
                self._prefer_leader(response.headers.get("kelvin-leader"))
                if response.status // 100 == 3 and "location" in response.headers:
                    response = self._follow_redirect(response, timeout_seconds)
                return parse_response(response)
            except KelvinError as error:
                if not has_reply and _has_untrusted_certificate(error):
                    untrusted_indices.add(index)
                    if len(untrusted_indices) == len(self.endpoints):
                        raise
                elif error.code not in TRANSIENT_CODES:
                    raise
                self._failure_times[self.endpoints[index]] = time.monotonic()
                index = self._preferred_index = (index + 1) % len(self.endpoints)
                is_refusal = not has_reply and isinstance(error.__cause__, urllib3.exceptions.NewConnectionError)
                consecutive_refusal_count = consecutive_refusal_count + 1 if is_refusal else 0
                if consecutive_refusal_count >= len(self.endpoints):
                    message = f"no coordinator accepts connections at {self.endpoints}; is the cluster running?"
                    # Any other cluster may be restarting, so the whole retry timeout applies.
                    if time.monotonic() >= stopped_deadline and self.is_known_stopped():
                        raise create_error("unavailable", message) from error
                    retry.wait_for_next_attempt(create_error("unavailable", message))
                elif not is_refusal:
                    retry.wait_for_next_attempt(error)

    def _follow_redirect(self, redirect: Response, timeout_seconds: float) -> Response:
        """Make one attempt, at the first location whose host has not failed recently, or else the least recently."""
        urls = [redirect.headers["location"], *redirect.headers.get("kelvin-alternative-locations", "").split()]
        cutoff_time = time.monotonic() - _SUSPICION_SECONDS
        url = min(urls, key=lambda url: max(cutoff_time, self._failure_times.get(urlsplit(url).netloc, -math.inf)))
        try:
            return self.send_once("GET", url, timeout_seconds)
        except KelvinError as error:
            self._failure_times[urlsplit(url).netloc] = time.monotonic()
            if _has_untrusted_certificate(error):
                if any(self._failure_times.get(urlsplit(url).netloc, -math.inf) < cutoff_time for url in urls):
                    raise create_error("unavailable", str(error)) from error
            elif error.code in ("unauthenticated", "invalid_input"):
                raise create_error("unavailable", f"a redirect is truncated or has expired: {error}") from error
            raise

    def _prefer_leader(self, leader_url: str | None) -> None:
        """Save the follower's hop from now on, unless the leader has just failed to answer this client."""
        if leader_url is None or leader_url not in self.endpoints:
            return
        if time.monotonic() - self._failure_times.get(leader_url, -math.inf) > _SUSPICION_SECONDS:
            self._preferred_index = self.endpoints.index(leader_url)

    def send_once(
        self,
        method: str,
        url: str,
        timeout_seconds: float,
        headers: dict[str, str] | None = None,
        body: bytes | None = None,
    ) -> Response:
        return self.send_request(Request(method, url, timeout_seconds, headers or {}, body))

    def send_request(self, request: Request) -> Response:
        """Make one attempt. Errors name only the host, since a URL can hold a ticket."""
        has_body_started = threading.Event()
        try:
            response = self._exchange(request, has_body_started.set)
        except KelvinError as error:
            if has_body_started.is_set() and error.code in TRANSIENT_CODES:
                raise TransferInterruptedError(str(error), error.code) from error
            raise
        if response.status < 400 or (response.status == 404 and CHUNK_KEY_HEADER in response.headers):
            return response
        try:
            raise parse_error(json.loads(response.data)["error"])
        except (ValueError, KeyError, TypeError):
            code = "unavailable" if response.status in (502, 503, 504) else "internal"
            raise create_error(code, f"{request.host} replied with HTTP status {response.status}") from None

    def _get_pools(self) -> _ConnectionPools:
        """Return this process's connections. A child that used its parent's would read responses meant for others."""
        process_id = os.getpid()
        if process_id not in self._pools_by_process_id:
            ca_certs = str(self.ca_file) if self.ca_file else None
            general = urllib3.PoolManager(num_pools=256, maxsize=MAX_IDLE_COUNT_PER_HOST, ca_certs=ca_certs)
            self._pools_by_process_id.setdefault(process_id, _ConnectionPools(general, PlainConnectionPool()))
        return self._pools_by_process_id[process_id]

    def _exchange(self, request: Request, on_body_start: Callable[[], None]) -> Response:
        method, url, timeout_seconds, headers, body = request
        host = request.host
        pools = self._get_pools()
        try:
            if plain := pools.plain.try_request(method, url, headers, body or b"", timeout_seconds, on_body_start):
                return plain
            response = pools.general.request(
                method,
                url,
                body=body,
                headers=headers,
                timeout=timeout_seconds,
                retries=False,
                redirect=False,
                preload_content=False,
            )
            on_body_start()
            data = response.read()
        except urllib3.exceptions.NewConnectionError as failure:
            raise create_error("unavailable", f"cannot connect to {host}") from failure
        except (urllib3.exceptions.TimeoutError, TimeoutError) as failure:
            raise create_error("timeout", f"{host} did not reply within {timeout_seconds} s") from failure
        except urllib3.exceptions.HTTPError as failure:
            if failure.args and isinstance(failure.args[0], ssl.SSLCertVerificationError | FileNotFoundError):
                message = f"untrusted TLS certificate at {host} (see ca_file): {failure}"
                raise create_error("unauthenticated", message) from failure
            raise create_error("unavailable", f"{host}: {failure}") from failure
        return Response(response.status, {name.lower(): value for name, value in response.headers.items()}, data)


def _has_untrusted_certificate(error: KelvinError) -> bool:
    """Such a host is not used, but another one may be."""
    return error.code == "unauthenticated" and isinstance(error.__cause__, urllib3.exceptions.HTTPError)


def _parse_json(response: Response) -> JsonObject:
    try:
        reply: JsonObject = json.loads(response.data)
    except ValueError as failure:
        raise create_error("unavailable", f"a reply is truncated or is not JSON: {failure}") from failure
    return reply


def _check_endpoint(endpoint: str, allow_plaintext: bool) -> str:
    parts = urlsplit(endpoint.strip())
    if parts.scheme not in ("http", "https") or not parts.hostname:
        raise create_error("invalid_input", f"endpoint {endpoint!r} is not of the form https://HOST:PORT")
    if parts.scheme == "http" and not allow_plaintext and not _is_loopback(parts.hostname):
        message = f"endpoint {endpoint!r} would receive the token in clear text; use https, or allow_plaintext"
        raise create_error("invalid_input", message)
    return parts.geturl().rstrip("/")


def _is_loopback(host: str) -> bool:
    try:
        return host == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False
