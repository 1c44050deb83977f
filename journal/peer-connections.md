# Opening and checking peer connections

## Handshakes

With 300 TLS nodes on 8 cores, a region's restart kept the cluster down. Handshakes ran on the core thread as they arrived, timed out after 5 s and were repeated
within 500 ms, and a third of the CPU time went to P-384.

- **A thread for handshakes** was rejected: on a shared machine it takes the same cores, and a node has at most 8 threads. The thread that owns the sockets runs them
  from a queue, for a fifth of its time.
- **Elapsed time is charged, not CPU time.** A fifth of a core for each of 300 nodes would be 60 cores. Elapsed time includes preemption, so the share shrinks with the
  node's own.
- **The acceptor does not know the dialer before the cryptography,** and addresses do not tell nodes of one machine apart. So a range peer says so in ALPN, which the
  acceptor reads with `MSG_PEEK`. The claim is unauthenticated, and only orders the queue. `9e211bb` ignores it.
- **Reordering the key exchange groups** had no effect, so peers offer only X25519 and P-256. Client interfaces keep P-384: a client that sends that key share first
  would otherwise need a further round trip.
- **One resolver thread** would let one name that never resolves block all others. A second starts when a name has waited 250 ms, and names that were slow get only one.
  Two names that hang at their first lookup still delay the others until the system resolver's timeout.

These changes were not measured apart.

## A flipped bit

Without TLS, a wrong size field made the decoder wait for up to 16 MiB, and the frame's CRC was checked only afterwards. The header had no free byte, and `9e211bb` must
read it. Its time field had 7 bytes, which only injected delays use, and that release replaces a time in the future with the time of arrival. So the upper three bytes became
the header's checksum, with the highest bit set. A byte after the `Hello` says that they are one. For senders of `9e211bb`, and for causes that nobody has found, a connection
that holds bytes and completes no frame in 5 s is closed.
