# Token names and prefixes

**Problem.** A role covered all keys, so applications that shared a cluster could overwrite each other's data, and the log did not say who had sent an operator's command.

**Choice.** `Grant` in `crates/platform/src/security/grant.rs` has the rule. A frontend asks it about keys, about an interval, or for all keys.
`Gate::admit_call` demands a token without prefixes, so a new admin call is closed to such tokens until it chooses `admit_key_call`.
A token without prefixes has `None` there: its lookup clones no `Arc`, and each request costs a branch. That was not measured.

| Question | Options | Choice |
|---|---|---|
| A scan beyond the prefixes | Filter the results; refuse | Refuse. A filtered scan looks complete, so a copy of "all keys" would silently be partial. |
| Prefixes for `admin` | Allow splits, pins and restores within them; refuse the line | Refuse. A pin changes whole ranges, and a backup or an added node has every key. |
| The directory, whose range bounds are users' keys | Refuse it; send it; redact it | Redact. The Rust client needs it for routing. Each hidden bound moves down to the end of the preceding prefix, which keeps the route of every covered key. |
| A node's status | Refuse; redact | Redact. An import detects restarts by the status's boot ID, and would skip that check after a refusal. |
| Snapshot exports | Filter the copies; refuse | Refuse. A copy has its range's bounds and queued transactions, and a drain pause slows all clients. `--no-snapshot` works. |
| The release of a hold, which does not name its legs | Trust the hold's key; read the hold in the frontend; check in the node | The node. A read in the frontend races with the hold's creation. The node's release applies only to the hold that it has read. |
| The name of an unnamed token | Part of its digest; its line number | The line number. A digest in the log would let a reader test guesses of a weak token. |
| Where commands are logged | The configuration log; the receiving node's log | The node's log. It needs no format change, and covers the commands that work without a majority. |

The first version checked only the key of a released hold. A token could then return units to a counter outside its prefixes, if a wider token had put the hold inside them.
