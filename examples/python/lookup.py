"""Usage: python3 lookup.py HOST:PORT TABLE KEY"""

import sys
from contextlib import closing
from http.client import HTTPConnection

from gateway import fetch_key


def main() -> None:
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    address, table, key = sys.argv[1:]
    with closing(HTTPConnection(address, timeout=30)) as connection:
        result = fetch_key(connection, table, key.encode())
    print(f"version {result.version}: {key} = {result.format_value()}")


if __name__ == "__main__":
    main()
