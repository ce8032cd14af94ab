"""Looks up keys through a sidecar gateway's HTTP interface."""

from dataclasses import dataclass
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException
from urllib.parse import quote


class GatewayError(Exception):
    """The lookup failed. This never means that the key is absent."""


class VersionGoneError(GatewayError):
    """A newer version has replaced the requested one."""


@dataclass(frozen=True)
class LookupResult:
    version: int
    value: bytes | None  # None if the key is absent.

    def format_value(self) -> str:
        return "(absent)" if self.value is None else self.value.decode(errors="replace")


def fetch_key(
    connection: HTTPConnection, table: str, key: bytes, version: int | None = None
) -> LookupResult:
    """Reads key from exactly the given version, or by default from the current one.

    Reuse the connection for many lookups, but give each thread its own.
    """
    path = f"/v1/tables/{quote(table, safe='')}/keys/{quote(key, safe='')}"
    if version is not None:
        path += f"?version={version}"
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        body = response.read()
    except (OSError, HTTPException) as error:
        connection.close()  # Resets its state, so that the next request reconnects.
        raise GatewayError(f"The gateway did not answer: {error!r}") from error
    if response.status == HTTPStatus.GONE:
        raise VersionGoneError(body.decode())
    if response.status not in (HTTPStatus.OK, HTTPStatus.NOT_FOUND):
        raise GatewayError(f"Status {response.status}: {body.decode()}")
    value = body if response.status == HTTPStatus.OK else None
    return LookupResult(int(response.headers["Flipstore-Version"]), value)
