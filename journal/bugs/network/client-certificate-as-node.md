# Any client certificate of the authority passed as a node

FA29. Known as K21; an independent test of the known limits, by a model, wrote its script.

## How it showed

The peer listener completed a TLS handshake with a certificate of the cluster's authority for `billing-application`.

## Cause

Only the dialing end checked the name `node.epochkv`. The accepting end checked the chain alone.

## Fix

`PeerVerifier` also requires the name in the client's certificate. Every release has put it into node certificates and has
required it of the accepting end, so no working node is excluded.

## Test

`peer_needs_a_certificate_with_the_name_of_a_node` in `crates/server/src/security/tls.rs`.

## Cost

One more parse of the certificate per accepted peer connection.

## Record

- Class: A
- State: Fixed
- Test: `peer_needs_a_certificate_with_the_name_of_a_node`
- Cost of the fix: One more parse of the certificate per accepted peer connection
- ID in the customer's list: FA29
