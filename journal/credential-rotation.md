# Checking and rotating credentials

## Problem

SIGHUP installed an expired certificate and logged success. Open connections hid it until the next reconnection. The manual's rotations
were prose that nobody had run: one never updated the clients, and one left the revoked token in the file that the next node received.

## Decisions

- A node verifies its own certificate with the verifiers that its peers use, for both ends of a connection, against its own `ca_file`.
  Checking only the dates would miss the usual mistake in a rotation, which is to install the certificate before its authority. rustls
  ignores an authority's own dates and other clients do not, so those are checked too.
- The same check stops a start. A node with such a certificate could reach no peer, and an exit names the cause.
- Each step on the operator's machine is an option of `epochkv certs`, and refuses to run out of order. Editing by hand was the cause
  of the stale token.
- `cargo test -p epochkv --test runtime rotation` reads the steps from `docs/security.md`, and connects to every node after each. A test
  with its own copy of the steps would pass while the manual is wrong.

## Left alone

Clients read `ca_file` and their token once, so a rotation restarts them. Failed TLS handshakes of peers are logged and not counted.

## Details cut from the operator's manual

This is the text from before the rewrite for release 0.4.0, without its links.

### Between nodes

Nodes use TLS 1.3, and both ends present a certificate. The first frame names the wire version, the cluster, the
sender and the expected receiver; on a mismatch the receiver closes the connection and logs why. While a node's connection
is in use, a second process with its ID is rejected, logs an error, and appears in `cluster status`. Nodes trust each
other completely: a certificate is not tied to a node ID, and a compromised node can read and change all data.

The UDP datagrams of a connection are encrypted and authenticated with AES-256-GCM. Their keys come from the
connection's TLS handshake, differ for each direction, change every 8 million datagrams, and end with the connection. A replayed datagram delivers nothing. A node answers
no datagram that fails authentication. Without `[tls]`, datagrams are as unprotected as the connection.
