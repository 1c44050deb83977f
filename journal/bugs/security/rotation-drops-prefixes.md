# A rotation issued a token for all keys

Found by an independent test of earlier leads, by a model.

**Symptom.** After the line of a leaked token with prefixes was deleted, `certs --rotate-token` issued one without prefixes, with status 0.

**Cause.** A missing line counted as a line without options.

**Fix.** The rotation needs a line with the current token and its role, and copies that line. A commented line, or one with a lower role, does not count.

**Cost.** None.

## Record

- Class: A
- State: Fixed
- Test: `rotation_is_refused_if_no_line_has_the_current_token`
