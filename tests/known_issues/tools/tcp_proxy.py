"""A TCP proxy on loopback, whose callbacks can delay the data."""

import contextlib
import socket
import threading

CHUNK_SIZE = 16384


def start_proxy(port, target_port, handle_request=len, handle_response=len):
    """Forwards `port` to `target_port`, and returns its address. Each chunk waits for the callback of its direction."""
    listener = socket.create_server(("127.0.0.1", port))

    def forward_chunks(source, destination, handle_chunk):
        with contextlib.suppress(OSError):
            while chunk := source.recv(CHUNK_SIZE):
                handle_chunk(chunk)
                destination.sendall(chunk)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        while True:
            with contextlib.suppress(ConnectionError):
                client = listener.accept()[0]
                server = socket.create_connection(("127.0.0.1", target_port))
                for arguments in ((client, server, handle_request), (server, client, handle_response)):
                    threading.Thread(target=forward_chunks, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"127.0.0.1:{port}"
