"""Books capacity on every leg of a voyage, or on none.

    epochkv put leg/SIN-CMB 100; epochkv put leg/CMB-SUZ 100; epochkv put leg/SUZ-RTM 100
    python voyage.py book BK-4711 2 leg/SIN-CMB leg/CMB-SUZ leg/SUZ-RTM
    python voyage.py cancel BK-4711

One transaction writes the booking's record and reserves its legs, and another cancels it. Each
has a condition on the record, so it takes effect once, wherever the process is killed and however
many processes work on one booking.
"""

import argparse
import json
import sys
from collections.abc import Sequence
from typing import Literal

from epochkv import Absent, Add, Client, Put, Reserve, ValueEquals

RECORD_PREFIX = "booking/"
UNFINISHED_STATUS = 4
State = Literal["confirmed", "cancelled", "unavailable"]


def book_voyage(client: Client, reference: str, legs: Sequence[str], units: int) -> State:
    """Reserves `units` on every leg, or on none. A repeated call returns the booking's state."""
    key = RECORD_PREFIX + reference
    record = json.dumps({"legs": list(legs), "units": units, "state": "confirmed"})
    reservations = [Reserve(leg, units) for leg in legs]
    result = client.transact([Put(key, record, condition=Absent()), *reservations])
    if result.is_applied:
        return "confirmed"
    if 0 not in result.failures:
        return "unavailable"
    existing = json.loads(read_record(client, key))
    if (existing["legs"], existing["units"]) != (list(legs), units):
        raise ValueError(f"reference {reference!r} belongs to another booking: {existing}")
    return "confirmed" if existing["state"] == "confirmed" else "cancelled"


def cancel_voyage(client: Client, reference: str) -> State:
    """Returns the booking's units once. A leg that has been deleted stays absent."""
    key = RECORD_PREFIX + reference
    while (record := json.loads(value := read_record(client, key)))["state"] == "confirmed":
        cancelled = json.dumps({**record, "state": "cancelled"})
        returns = [
            Add(leg, record["units"], if_present=True, is_optional=True) for leg in record["legs"]
        ]
        if client.transact(
            [Put(key, cancelled, condition=ValueEquals(value)), *returns]
        ).is_applied:
            break
    return "cancelled"


def read_record(client: Client, key: str) -> bytes:
    """Returns the value of a booking's record."""
    value = client.get(key).value
    if value is None:
        raise LookupError(f"record {key!r} does not exist")
    if (state := json.loads(value)["state"]) not in ("confirmed", "cancelled"):
        raise ValueError(f"record {key!r} is {state}; run `voyage.py recover` of release 0.3.0")
    return value


def parse_arguments() -> argparse.Namespace:
    """Parses the command line."""
    parser = argparse.ArgumentParser(description="Books every leg of a voyage, or none.")
    parser.add_argument("--cluster", default=".epochkv/cluster.json")
    commands = parser.add_subparsers(dest="command", required=True)
    book = commands.add_parser("book")
    book.add_argument("reference")
    book.add_argument("units", type=int)
    book.add_argument("legs", nargs="+")
    commands.add_parser("cancel").add_argument("reference")
    arguments = parser.parse_args()
    if arguments.command == "book" and not 0 < arguments.units < 2**63:
        parser.error(f"units {arguments.units} is not in 1..2**63 - 1")
    return arguments


def main() -> int:
    """Runs one command.

    The exit status is 1 if `book` leaves no confirmed booking, and 4 if the command did not
    finish. It has then taken effect wholly or not at all, so repeat it.
    """
    arguments = parse_arguments()
    try:
        with Client(Client.load_endpoints(arguments.cluster)) as client:
            if arguments.command == "cancel":
                print(cancel_voyage(client, arguments.reference))
                return 0
            state = book_voyage(client, arguments.reference, arguments.legs, arguments.units)
    except Exception as error:  # Python's own status would be 1, that of a refused booking.
        print(f"unfinished: {error}", file=sys.stderr)
        return UNFINISHED_STATUS
    print(state)
    return int(state != "confirmed")


if __name__ == "__main__":
    sys.exit(main())
