# An endpoint with `http://` was retried as a host name, and `http_proxy` diverted the Python client

An independent test that followed the manual as a user, by a model, found it.

**Symptom.** `http://host:7000` failed only at the timeout, with an error of the resolver. With `http_proxy` in the environment, the Python client sent its calls to that proxy.

**Cause.** The command line checked only the text after the last colon, and the libraries nothing. gRPC's C core reads the proxy variables by default.

**Fix.** Both libraries require `HOST:PORT` when a client is created, and the command line uses the Rust library's check. Accepting a scheme would make `https://` suggest TLS, which only `ca_file` turns on.
The Python client sets `grpc.enable_http_proxy` to 0, so it connects directly, as the Rust client does.

## Record

- Class: C
- State: Fixed
- Test: `endpoint_must_be_a_host_with_a_port`, `test_client_ignores_web_proxies`
- Cost of the fix: The libraries refuse an endpoint without a port, and Python refuses gRPC target names and cannot use a web proxy
