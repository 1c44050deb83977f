# The client's dependencies and the admin messages

## Problem

`client` depended on `node`, `control`, `consensus` and `storage` for a few structs and one file helper. `Configure` took the
configuration log's own command type, and a deny-list refused the ranges' reports, so a new report was permitted until someone listed it.

## Options

| Option | Outcome |
|---|---|
| A protobuf message for every admin type | Rejected. Epochs, routes and statuses would exist twice, with conversions, and the command line must still send JSON to nodes of 0.1.0. |
| `api` as the lowest crate, with the epochs in it | Rejected. `consensus` would depend on the admin messages, and be rebuilt for each new status field. |
| `types` for the shared values, `api` for the messages, JSON on the wire | Chosen. Each protobuf message that holds JSON is generated as `Document<T>`, so the compiler checks both ends of a call. |
| `ConfigCommand` as a sum of `OperatorCommand` and a type of reports | Rejected. Postcard encodes a variant by its index, and the released indexes interleave both groups, so it needs a hand-written encoding. |

So `ConfigCommand` remains the released encoding, and five of its variants repeat `OperatorCommand`, with one conversion. That is the
only duplicate. The generated gRPC code stays in `client`, which keeps tonic out of the deterministic crates.
