# One ID and one record for a script under `ONCE`

## Problem

A script commits with version checks, and an aborted transaction stored a record that used up its ID. So [each conflict took a derived ID](redis-scripts.md). Independent tests, by models, found that this chain
[filled a cluster](bugs/redis/script-conflicts-fill-cluster.md), [outlasted every timeout](bugs/redis/script-chain-outlasts-timeout.md) and [made a retry cancel itself](bugs/redis/script-retry-cancels-itself.md).
A resolve also returned the internal commit, with [a wrong status](bugs/redis/resolve-confirms-script-without-effect.md) and [other keys' values](bugs/redis/resolve-returns-script-reply.md).

## Options

Only the chosen one was built. The others were judged by reading.

| Option | Verdict |
|---|---|
| Bound the chain, and end it with an error | A contended script would mostly fail, and each call would still store several records. |
| Let a failed version check vote void | It leaves nothing, but void means "try again" to the origin, and "the ID is used" in a replica's report. It needs a new report, and changes the votes, on which atomicity rests. |
| **Keep the votes, and store no record for the abort** | Chosen. Two conditions change, in the evaluator and in the drain. Snapshots and salvage share the evaluator. The origin gets its results as for any abort. |

The first design of scripts had rejected the last option as a change of "the queues' evaluation, snapshots and salvage". That overestimated it.

An abort without a record is safe because a duplicate of that commit aborts too: a key's version never returns. And if two runs race, both have the client's ID, so the second finds the record of the first.

`ValidateRead` replaces the receipt operation and the two reads of a commit. It returns a key's state only if the version differs. So an applied commit stores no value, an unchanged large key is not sent again, and
64 keys still fit in 128 operations. It has the fingerprint of `StoreReceipt`, so a retry after an upgrade finds the earlier record. Scripts without `ONCE` use it only after a conflict, so their usual commit is unchanged.

## What a resolve says

`applied` means that the script has changed a key, and `aborted` that it has not. The alternative was `aborted` only for errors. But a booking script that returns 0 when sold out would then be confirmed, whereas
repeating a script that has changed nothing is harmless. A resolve returns no reply, because it needs the right to only one key.

## Checks

- The randomized run of the protocol on real stores has a variant in which half of the requests are scripts that run again under their ID: `conflicts_of_scripts_leave_their_request_ids_fresh`.
- A Python model of the transaction protocol, which is not in the repository, got the same rule. 1,000 seeds in each log order violated no promise, with 4,295 conflicts in the arbitrary order. A variant without the applied commit's record failed within 6 seeds.
  Together with a proposed refusal of parts behind an overdue outcome, one seed of 1,000 had not finished at the model's time limit of 700. It finished by 1,000 without a violation, after 1,188 such refusals.
- Five new mutants cover the rule and the chains.
