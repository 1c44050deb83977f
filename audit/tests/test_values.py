"""Tests of the short form of large values."""

import pytest

from kv_audit.values import decode_value, encode_value


@pytest.mark.parametrize("value", ["", "-5", "v7", "v7*9000"])
def test_intact_value_decodes_to_its_recorded_form(value: str) -> None:
    assert decode_value(encode_value(value)) == value


def test_damaged_value_differs_from_its_recorded_form() -> None:
    data = encode_value("v7*9000")
    assert len(data) > 9000
    swapped = data[:100] + data[1500:2900] + data[100:1500] + data[2900:]
    for damaged in (data[:-1], data[:7], data[:-1] + b"\xff", swapped):
        assert decode_value(damaged) != "v7*9000"
