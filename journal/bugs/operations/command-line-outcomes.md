# The command line and the Python client misreported outcomes

Two parts of FA25, two later finds and two leads, by independent tests, by models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An applied or unknown write exited with 1 or 101 if its output was a full disk or a closed pipe. | The output error replaced the outcome, and `eprintln!` panics. | It is only a note, also for bulk and membership commands, splits and pins. A failed listing after a split or pin gives 4, not 3. | `output_error_does_not_change_the_status_of_a_write` |
| Closing the Python client during a write raised `ValueError`, without the ID. | The retry met a closed channel. | That is a final refusal of the attempt, so the earlier attempts decide the outcome. | `test_close_during_a_write_reports_its_request_id` |
| `resolve` cancelled the printed form of an applied write's ID. | Messages escaped the ID, and no option decoded one. | A printable ID is printed verbatim, and any other with the new `--request-id-encoding`. | `printed_request_id_resolves_its_write` |
| `scan` into a slow reader failed with "no node answered". | The blocked output stopped the client's only thread. | The client's tasks have their own thread. | `tasks_of_a_data_command_run_while_its_output_blocks` |
| `EPOCHKV_ENDPOINTS` sent a command with `--cluster` to another cluster. | The value's source was ignored. | The option wins over the variable. | `explicit_cluster_overrides_the_endpoints_variable` |

Applying `--encoding` to IDs would change the meaning of existing commands, and make their retries execute twice. So `resolve` instead asks for
`--request-id-encoding` if its ID, decoded with `--encoding`, is not UTF-8.

`--value-file` ignores `--encoding` by design, so that a binary key can have a file's exact bytes. The help and the manual now say so.

**Cost.** One more thread per data command.

## Record

- Class: A
- State: Fixed
- Test: `output_error_does_not_change_the_status_of_a_write`
- Cost of the fix: One more thread per data command
- ID in the customer's list: FA25
