"""Finds and overwrites the frames of a stopped node's log."""

import struct
from pathlib import Path

BLOCK_SIZE, HEADER_SIZE = 4096, 32


def find_last_frame(node):
    """Returns the path, the offset and the payload of the last frame."""
    segments, frames = [], []
    for path in Path(node.data_directory).glob("*.segment"):
        content = path.read_bytes()
        if content.startswith(b"EPOCHLOG"):
            segments.append((*struct.unpack_from("<QQ", content, 12), path, content))
    for _, salt, path, content in sorted(segments):
        offset = BLOCK_SIZE
        while offset + HEADER_SIZE <= len(content):
            frame_salt, size = struct.unpack_from("<QQ", content, offset)
            if frame_salt != salt or size == 0:
                break
            frames.append((path, offset, content[offset + HEADER_SIZE : offset + HEADER_SIZE + size]))
            offset += -(-(HEADER_SIZE + size) // BLOCK_SIZE) * BLOCK_SIZE
    return frames[-1]


def overwrite_bytes(path, offset, content):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(content)


def kill_after_write(cluster, key, value):
    """Writes `value` and kills the only node, until the write is in the last frame. Returns that frame."""
    [node] = cluster.nodes
    for _ in range(10):
        cluster.put_value(key, b"old")
        cluster.put_value(key, value)
        cluster.stop_nodes()
        path, offset, payload = find_last_frame(node)
        if value in payload:
            return path, offset, payload
        cluster.start_nodes()
    raise RuntimeError("the write was not in the last frame in 10 attempts")
