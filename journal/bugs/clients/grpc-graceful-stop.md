# SIGTERM failed the calls of generated gRPC clients

**Problem.** With three addresses and a retry policy, 7% of a generated client's calls failed during a graceful stop, and none after SIGKILL. The client answers `GOAWAY` by connecting to its first address again.
The stopping node accepted that for the sake of health checks, and refused every retry.

| Option, by reasoning | Verdict |
|---|---|
| Another `GOAWAY` with each refusal | Only a failed connection moves the client to its next address. |
| Close the listener at SIGTERM | For up to 15 s the node looks dead to `cluster status` and to the check in `declare-lost`. |
| Serve unary calls until the node has left its epochs, and then close the listener | Chosen. A leaving node still routes requests. Streams are refused from the start, because their clients move by themselves. |

`test_no_call_fails_while_its_node_stops` fails with the executable of 0.3.0. `handover_refuses_data_requests_and_answers_status_calls` asserted the refusals, and became
`handover_refuses_streams_and_serves_unary_calls`. A call that races with the final `GOAWAY` is still refused once, so a client needs a retry policy.

**Deadlines** came with it. `grpc-timeout` now ends every call. A submitted write cannot be recalled, so it ends as unknown, with its generated ID. Only a read, or a write before its submission, gets the refusal trailer.

## Record

- Class: B
- State: Fixed
- Test: `test_no_call_fails_while_its_node_stops`
