"""Usage: python3 identity_chain.py HOST:PORT COOKIE"""

import sys
from contextlib import closing
from http.client import HTTPConnection

from gateway import GatewayError, LookupResult, VersionGoneError, fetch_key

MAX_ATTEMPTS = 10


def find_segments(connection: HTTPConnection, cookie: bytes) -> LookupResult:
    """Looks up the cookie's person id, then that id's segments in the same version."""
    for _ in range(MAX_ATTEMPTS):
        person = fetch_key(connection, "cookies", cookie)
        if person.value is None:
            return person
        try:
            return fetch_key(connection, "segments", person.value, person.version)
        except VersionGoneError:
            continue  # The dataset flipped, so the person id is out of date.
    raise GatewayError(f"The dataset flipped during each of {MAX_ATTEMPTS} attempts")


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    address, cookie = sys.argv[1:]
    with closing(HTTPConnection(address, timeout=30)) as connection:
        result = find_segments(connection, cookie.encode())
    print(f"version {result.version}: {cookie} = {result.format_value()}")


if __name__ == "__main__":
    main()
