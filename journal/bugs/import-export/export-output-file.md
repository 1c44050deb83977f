# An export was not durable, replaced a link, and trusted its temporary file

FA28 and a later find, by independent tests of the tools, by models.

- After `export --output` and a power loss, the file was the previous one: the directory was not synced. It is now, and a failure gives status 4.
- `--output LINK` replaced the link and left its target outdated. The link is now resolved first, also a dangling one. A path to the
  redirected standard output is written as standard output.
- One wrong bit in a range's temporary file reached the output. Each page now has a checksum, which is compared before the page is written.
  The temporary copy of an import's standard input has one too.

**Tests.** `export_follows_a_symbolic_link_and_syncs_the_directory` in `cli`, `damaged_page_never_reaches_the_output` and
`damaged_copy_of_a_stream_fails_the_reading`.

**Cost.** One sync, and two hashes per page. The output's directory must be readable.

## Record

- Class: A
- State: Fixed
- Test: `export_follows_a_symbolic_link_and_syncs_the_directory`
- Cost of the fix: One sync, and two hashes per page
- ID in the customer's list: FA28
