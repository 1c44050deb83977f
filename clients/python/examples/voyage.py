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

from epochkv import Absent, Client, ValueEquals, WriteStatus

RECORD_PREFIX = "booking/"
REQUEST_ID_LIFETIME_S = 24 * 3600
State = Literal["pending", "confirmed", "cancelling", "cancelled"]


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


def book_voyage(client: Client, reference: str, legs: Sequence[str], units: int) -> State:
    """Reserves `units` on every leg, or on none. Repeating the call continues the booking."""
    if units <= 0 or len(set(legs)) < len(legs):
        raise ValueError(f"units {units} is not positive, or legs {legs} has a duplicate")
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
    result = client.resolve(leg, booking.reserve_id)
    if result.status is WriteStatus.ID_EXPIRED:
        raise RuntimeError(f"request ID {booking.reserve_id!r} has expired; audit leg {leg!r}")
    return result.is_applied


def finish_cancellation(client: Client, booking: Booking) -> Booking:
    """If the booking is being cancelled, releases exactly the legs that were reserved."""
    if booking.state != "cancelling":
        return booking
    for leg in booking.legs:
        if booking.was_confirmed or is_leg_reserved(client, booking, leg):
            release = client.add(leg, booking.units, request_id=booking.release_id)
            if release.status is not WriteStatus.APPLIED:
                raise RuntimeError(f"the release of leg {leg!r} has status {release.status.name}")
    return change_state(client, booking, "cancelled")


def recover_bookings(client: Client) -> list[Booking]:
    """Cancels every unfinished booking, and returns them. Safe beside running bookings."""
    recovered = []
    for entry in client.scan(RECORD_PREFIX):
        booking = Booking.decode(entry.value)
        if booking.state == "pending":
            booking = change_state(client, booking, "cancelling")
        if booking.state == "cancelling":
            recovered.append(finish_cancellation(client, booking))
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
    return parser.parse_args()


def main() -> int:
    """Runs one command. The exit status is 1 if a booking is not confirmed."""
    arguments = parse_arguments()
    with Client(Client.load_endpoints(arguments.cluster)) as client:
        if arguments.command == "book":
            state = book_voyage(client, arguments.reference, arguments.legs, arguments.units)
            print(state)
            return int(state != "confirmed")
        if arguments.command == "cancel":
            print(cancel_voyage(client, arguments.reference))
        else:
            for booking in recover_bookings(client):
                print(booking.reference, booking.state)
    return 0


if __name__ == "__main__":
    sys.exit(main())
