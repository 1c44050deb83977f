"""Books capacity on every leg of a voyage, or on none.

    epochkv put leg/SIN-CMB 100; epochkv put leg/CMB-SUZ 100; epochkv put leg/SUZ-RTM 100
    python voyage.py book BK-4711 2 leg/SIN-CMB leg/CMB-SUZ leg/SUZ-RTM
    python voyage.py cancel BK-4711
    python voyage.py recover

Nothing in epochkv is atomic across keys, so the booking is a saga. It neither oversells nor leaks
capacity, wherever the process is killed and however many processes work on one booking:

- A record names the legs before any is reserved, so `recover` finds every unfinished booking.
- The record holds the request IDs, so a repeated step takes effect once. They expire after a day,
  so finished bookings leave none behind; run `recover` more often than that.
- `resolve` tells whether a leg was reserved, and otherwise cancels the reservation's ID, so a
  reservation that is still in flight cannot take capacity after the cancellation.
- The record changes only by compare-and-swap: pending -> confirmed -> cancelling -> cancelled,
  where confirmed may be skipped.
"""

import argparse
import dataclasses
import json
import sys
from collections.abc import Sequence
from typing import Literal

from epochkv import Absent, Client, EpochKvError, IdMismatchError, ValueEquals, WriteStatus

RECORD_PREFIX = "booking/"
REQUEST_ID_LIFETIME_S = 24 * 3600
MAX_KEY_SIZE = 4096
UNFINISHED_STATUS = 4
State = Literal["pending", "confirmed", "cancelling", "cancelled"]


class RecoveryError(Exception):
    """Some bookings are still unfinished. All others have been recovered."""

    def __init__(self, recovered: list["Booking"], failures: list[str]) -> None:
        """`failures` has one message for each unfinished booking."""
        super().__init__("\n".join(failures))
        self.recovered = recovered


# A record that is not a booking gives one of the last four.
BOOKING_ERRORS = (EpochKvError, RuntimeError, LookupError, ValueError, TypeError, AttributeError)


@dataclasses.dataclass(frozen=True)
class Booking:
    """The record of one booking."""

    reference: str
    legs: list[str]
    units: int
    state: State
    reserve_id: str
    release_id: str = ""
    """Created when the cancellation starts, which can be months after the booking."""
    was_confirmed: bool = False
    """Whether every leg is known to be reserved, also after `reserve_id` has expired."""
    stored_value: bytes = dataclasses.field(default=b"", compare=False, repr=False)
    """The value from which the record was decoded, for the next compare-and-swap."""

    @classmethod
    def decode(cls, value: bytes) -> "Booking":
        """Decodes a record. One without request IDs has those that derive from its reference."""
        fields = json.loads(value)
        fields.setdefault("reserve_id", f"{fields['reference']}/reserve")
        fields.setdefault("release_id", f"{fields['reference']}/release")
        return cls(**fields, stored_value=value)

    def encode(self) -> bytes:
        """Returns the record's value."""
        fields = dataclasses.asdict(self)
        del fields["stored_value"]
        return json.dumps(fields).encode()


def is_valid_key(key: str) -> bool:
    """Returns whether the cluster accepts `key`."""
    return 0 < len(key.encode()) <= MAX_KEY_SIZE


def read_booking(client: Client, reference: str) -> Booking:
    """Returns the current record."""
    value = client.get(RECORD_PREFIX + reference).value
    if value is None:
        raise LookupError(f"booking {reference!r} does not exist")
    return Booking.decode(value)


def change_state(client: Client, booking: Booking, state: State) -> Booking:
    """Sets `state` unless another process has changed the record, and returns the record."""
    changed = dataclasses.replace(booking, state=state)
    if state == "cancelling":
        release_id = client.create_request_id(REQUEST_ID_LIFETIME_S)
        was_confirmed = booking.state == "confirmed"
        changed = dataclasses.replace(changed, release_id=release_id, was_confirmed=was_confirmed)
    key, condition = RECORD_PREFIX + booking.reference, ValueEquals(booking.stored_value)
    if client.put(key, changed.encode(), condition=condition).is_applied:
        return Booking.decode(changed.encode())
    return read_booking(client, booking.reference)


def check_booking(legs: Sequence[str], units: int) -> None:
    """Raises `ValueError` for a booking that can never be reserved."""
    if not 0 < units < 2**63 or len(set(legs)) < len(legs):
        raise ValueError(f"units {units} is not in 1..2**63 - 1, or legs {legs} has a duplicate")
    if not all(map(is_valid_key, legs)):
        raise ValueError(f"legs {legs} has a key that is empty or above {MAX_KEY_SIZE} bytes")


def book_voyage(client: Client, reference: str, legs: Sequence[str], units: int) -> State:
    """Reserves `units` on every leg, or on none. Repeating the call continues the booking."""
    check_booking(legs, units)
    reserve_id = client.create_request_id(REQUEST_ID_LIFETIME_S)
    value = Booking(reference, list(legs), units, "pending", reserve_id).encode()
    booking = Booking.decode(value)
    if not client.put(RECORD_PREFIX + reference, value, condition=Absent()).is_applied:
        booking = read_booking(client, reference)
        if (booking.legs, booking.units) != (list(legs), units):
            raise ValueError(f"reference {reference!r} belongs to another booking: {booking}")
    if booking.state == "pending":
        is_reserved = all(
            client.reserve(leg, units, request_id=booking.reserve_id).is_applied for leg in legs
        )
        booking = change_state(client, booking, "confirmed" if is_reserved else "cancelling")
    return finish_cancellation(client, booking).state


def cancel_voyage(client: Client, reference: str) -> State:
    """Returns the booking's capacity, whatever its state."""
    booking = read_booking(client, reference)
    while booking.state in ("pending", "confirmed"):
        booking = change_state(client, booking, "cancelling")
    return finish_cancellation(client, booking).state


def is_leg_reserved(client: Client, booking: Booking, leg: str) -> bool:
    """Returns whether `booking` has reserved `leg`. If it has not, it never will."""
    return is_valid_key(leg) and client.resolve(leg, booking.reserve_id).is_applied


def release_leg(client: Client, booking: Booking, leg: str) -> None:
    """Returns the units to `leg` if it is reserved. A leg that has been deleted stays absent."""
    if not (booking.was_confirmed or is_leg_reserved(client, booking, leg)):
        return
    try:
        release = client.add(leg, booking.units, if_present=True, request_id=booking.release_id)
    except IdMismatchError:
        # An earlier release of this example has released the leg without `if_present`.
        release = client.resolve(leg, booking.release_id)
    if release.status not in (WriteStatus.APPLIED, WriteStatus.NOT_FOUND):
        raise RuntimeError(f"the release has status {release.status.name}")


def finish_cancellation(client: Client, booking: Booking) -> Booking:
    """If the booking is being cancelled, releases exactly the legs that were reserved."""
    if booking.state != "cancelling":
        return booking
    failures = []
    for leg in booking.legs:
        try:
            release_leg(client, booking, leg)
        except BOOKING_ERRORS as error:
            failures.append(f"leg {leg!r}: {error}")
    if failures:
        raise RuntimeError("; ".join(failures))
    return change_state(client, booking, "cancelled")


def recover_bookings(client: Client) -> list[Booking]:
    """Cancels every unfinished booking, and returns them. Safe beside running bookings."""
    recovered, failures = [], []
    for entry in client.scan(RECORD_PREFIX):
        try:
            booking = Booking.decode(entry.value)
            if booking.state == "pending":
                booking = change_state(client, booking, "cancelling")
            if booking.state == "cancelling":
                recovered.append(finish_cancellation(client, booking))
        except BOOKING_ERRORS as error:
            failures.append(f"record {entry.key!r}: {error}")
    if failures:
        raise RecoveryError(recovered, failures)
    return recovered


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
    commands.add_parser("recover")
    arguments = parser.parse_args()
    if arguments.command == "book":
        try:
            check_booking(arguments.legs, arguments.units)
        except ValueError as error:
            parser.error(str(error))
    return arguments


def print_bookings(bookings: Sequence[Booking]) -> None:
    """Prints one line for each booking."""
    for booking in bookings:
        print(booking.reference, booking.state)


def main() -> int:
    """Runs one command.

    The exit status is 1 if a new booking is cancelled, and 4 if the command did not finish. A
    booking may then be in any state, so repeat the command.
    """
    arguments = parse_arguments()
    try:
        with Client(Client.load_endpoints(arguments.cluster)) as client:
            if arguments.command == "book":
                state = book_voyage(client, arguments.reference, arguments.legs, arguments.units)
                print(state)
                return int(state != "confirmed")
            if arguments.command == "cancel":
                print(cancel_voyage(client, arguments.reference))
            else:
                print_bookings(recover_bookings(client))
    except Exception as error:  # Python's own status would be 1, that of a cancelled booking.
        if isinstance(error, RecoveryError):
            print_bookings(error.recovered)
        print(f"unfinished: {error}", file=sys.stderr)
        return UNFINISHED_STATUS
    return 0


if __name__ == "__main__":
    sys.exit(main())
