# An error logged the node's private key

Found by an independent test of tokens and limits, by a model.

**Symptom.** A PEM file with a certificate and its key on one line was refused with the bytes of that line. `node --config tokens` quoted a token, and so did `--token-file TOKEN`.

**Cause.** The errors of the PEM and TOML parsers quote their input. Only the reader of `key_file` replaced them.

**Fix.** All three PEM files share one description of the error. A TOML error gives its line number and field, and not the line. An error about a credential field omits a value that names no file; an independent test of the first fix, by a model, found that case and the line of an unknown field. An error about `--token-file` omits the option's value.

**Cost.** An error in `node.toml` no longer shows its line, and one about a missing credential file names only the field.

## Record

- Class: A
- State: Fixed
- Test: `error_about_a_malformed_file_does_not_quote_it`, `token_in_place_of_a_path_or_of_a_configuration_is_not_printed`
