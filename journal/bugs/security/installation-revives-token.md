# The manual's installation revived a revoked token

Found by an independent test of the manual's procedures, by a model.

**Symptom.** `install_node`, which also delivers a changed `node.toml`, brought back the tokens and certificates of the first installation.

**Cause.** `create_node` copied them to `nodes/ID/`, and no rotation updated those copies.

**Fix.** `nodes/ID/` has links into `credentials/`, and `install_node` follows them.

**Cost.** An existing `nodes/` directory needs its copies replaced once.

## Record

- Class: A
- State: Fixed
- Test: `.ci/suites/operations` compares the files after a rotation. That check was not run without the fix; the reproduction was.
