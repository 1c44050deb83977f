# `EXECABORT` denied an applied transaction after its token had changed

Found by an independent test of the clients, by a model.

**Symptom.** A transaction applied, and its replies were lost. An operator narrowed the token, and ioredis resent the commands by itself. The program got only `EXECABORT`, which says that nothing was applied.

**Cause.** Only a refusal for overload considered an earlier attempt.

**Fix.** If the token has failed the transaction, its `WATCH` or its last command, the reply is `UNKNOWN` with the cause `NOPERM` or `NOAUTH`. A queued command keeps its own error.

`require_request_ids` and the rule on counters had the same mistake, for a resend to a node with other settings. They now give `UNKNOWN` with the cause `ERR`, and the same text.
A single command keeps its `ERR`, as it keeps `NOPERM`: neither code says that an earlier attempt had no effect.
A queued command or a `WATCH` above `max_message_bytes` had the mistake too, and its transaction now gets the same `UNKNOWN`.

## Record

- Class: A
- State: Fixed
- Test: `resend_with_a_narrowed_or_missing_token_does_not_deny_the_effect_of_a_transaction`, `stricter_node_does_not_deny_the_effect_of_a_resent_transaction`, `smaller_message_limit_does_not_deny_the_effect_of_a_resent_transaction`
- Cost of the fix: A first attempt with an insufficient token, without a required `ONCE`, or with a command above `max_message_bytes` gets `UNKNOWN` too
