"""Large values, which the history records in a short form.

The short form `v7*5000` stands for itself, a colon and 5,000 characters that are derived from it.
"""

import hashlib
import re

SHORT_FORM_PATTERN = re.compile(r"v[0-9]+\*([0-9]{1,7})")


def encode_value(value: str) -> bytes:
    """Returns the bytes that are sent for the recorded `value`."""
    match = SHORT_FORM_PATTERN.fullmatch(value)
    if match is None:
        return value.encode()
    return f"{value}:{hashlib.shake_128(value.encode()).hexdigest(int(match[1]) // 2)}".encode()


def decode_value(data: bytes) -> str:
    """Returns the recorded form of `data`. That of damaged data equals no written value."""
    value = data.partition(b":")[0][:32].decode(errors="replace")
    return value if encode_value(value) == data else f"damaged {value} of {len(data)} bytes"
