# Containers and generated clients

There was no image and nothing for Kubernetes, and every node needed its own file. This machine has no container engine, so nothing here has run in a container. Neither conda-forge nor this machine has hadolint, so the Dockerfile is not linted either.

| Question | Choice | Rejected |
|---|---|---|
| How a pod gets its ID | The StatefulSet's ordinal, with `ordinals.start` per region | An entry script that parses the host name: the image would need a shell, and the logic would be outside Rust |
| An option and the file disagree | The node exits | The option wins: a stray variable would give every node of `epochkv dev` one ID |
| The marker's volume | A claim of its own, with `durable_marker` off | `emptyDir`, which a new pod loses even on the same machine; `durable_marker` on, which a backup tool that snapshots every claim makes unsafe |
| The test | Schemas, and the pods as local processes with the manifest's own configuration, variables and probes | |

A generated Node.js client with round robin and five attempts lost no call of 32 writers through a rolling restart of five nodes.

**`ipv4:A,B` stays broken.** gRPC's C core sends the list as `:authority`, and the `h2` crate resets the stream before the node sees it. A fix needs a fork of `h2`, or a rewrite of HPACK blocks in front of it. Neither was built; the manual has the channel option.

A request that does not decode is recognized by the start of prost's message, because tonic's generated server gives no other sign. `test_protocol_errors_are_refusals` fails if that text changes.
