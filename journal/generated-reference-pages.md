# Generated reference pages

## Problem

`cli.md` and `settings.md` repeated the help and the doc comments by hand. `cli.md` lacked every option of `certs`, `node`, `dev`, `bench`
and the bulk commands, and the policy's settings were described in a third place.

## Options

No option was timed. The rejected ones were judged from their designs, and not built.

| Option | Result |
|---|---|
| `clap-markdown` | Rejected. It prints every option under each command, and `--encoding` and the request ID options belong to most data commands. |
| clap's own introspection, in a test | Chosen. An option that three commands share with the same help is printed once. |
| `schemars` for the settings | Rejected. It adds a derive to three production crates, and keeps the order of fields only with `serde_json/preserve_order`. Cargo unifies that feature, which would reorder the fields of the command line's JSON. |
| `syn` on the source files, with the defaults from a serialized `ServerConfig` | Chosen. It is a development dependency only. It needs a list of the six source files, and fails if a table with defaults is defined in another. |

`expect-test` compares and rewrites the pages. The text above a page's marker is edited in place, and has all the links, so that moving a page never changes a doc comment.

## Cost

`cli.md` grew from 1,850 to 5,900 words by `wc -w`, because it now has every command and option. `settings.md` shrank from 3,320 to 2,850.
