# An error logged the node's private key

Found by an independent test of tokens and limits, by a model.

**Symptom.** A PEM file with a certificate and its key on one line was refused with the bytes of that line. `node --config tokens` quoted a token, and so did `--token-file TOKEN`.

**Cause.** The errors of the PEM and TOML parsers quote their input. Only the reader of `key_file` replaced them.

**Fix.** All three PEM files share one description of the error. A TOML syntax error gives its line number and no text. An error about `--token-file` omits the option's value.

**Cost.** A syntax error in `node.toml` no longer shows its line. An error about a field still does.

## Record

- Class: A
- State: Fixed
- Test: `error_about_a_malformed_file_does_not_quote_it`, `token_in_place_of_a_path_or_of_a_configuration_is_not_printed`
