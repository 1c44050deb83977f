# A script's own error `UNAVAILABLE` failed the connection's later commands

Found by an independent test of the clients, by a model.

Behind `return redis.error_reply('UNAVAILABLE seat')`, a `SET` got `UNKNOWN` and a `GET` got `UNAVAILABLE`. The pipeline recognized a
command without a result by the text of its reply.

A script's error is now the variant `Reply::CustomError`, which is never a failure. Like any other result, it is also subject to the bound
on unread replies. The fix costs nothing.

## Record

- Class: C
- State: Fixed
- Test: `test_error_code_of_a_script_does_not_fail_later_commands`
