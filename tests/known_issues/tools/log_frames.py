"""Overwrites the frames of a stopped node's log."""

BLOCK_SIZE, HEADER_SIZE = 4096, 32


def overwrite_bytes(path, offset, content):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(content)
