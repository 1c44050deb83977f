# Three checks of the simulator demanded more than the product promises

Found by [fresh seeds](../../fresh-seeds.md), and traced by an independent test of those seeds, by a model.

| Seed | The check required | It now requires | Test |
|---|---|---|---|
| 41015946 of `rollbacks` | A complete salvage of all directories, without `--latest-directories` | A complete one with the option, as long as no disk is damaged. Without it, the only permitted defect is [an undecided conflict that names the option](../salvage/salvage-names-no-remedy.md). | `salvage_of_all_directories_names_the_option_that_decides_between_conflicting_writes` |
| 41004295 of `batches` | Any count of open writes finishes in 60 s. | Each 60 s finish all of them, or 120 times `max_range_backlog`. That changes nothing with the default backlog, or up to 960 writes with the smallest one that a seed draws. | `open_writes_finish_at_the_rate_of_the_backlog` |
| 50195310 of `transaction-recovery` | All ranges have equal new digests at one moment. | Each range has them at some moment, on its final members, as in `cluster verify`. | None |

Both tests fail with the former checks, and so does the first seed. The other two seeds now take another course, and pass with either check.
A timeout that restarts at each result was rejected, because it would accept one result per minute.

**Added.** A salvage whose ranges are all complete must report no dependent key. The suite fails if over 10% of the searches for a serial order are undecided; 5% are.

**Cost.** None for the product. Two checks are looser: a run with over 120 open writes per unit of the backlog has more time, and the ranges' digests may be of different moments.

**Left open.** Seed 50174076 of `transaction-recovery` showed slow progress of the product. With `max_range_backlog` 8, each part of a transaction is admitted by itself, and one refused part voids the attempt.
That seed passes now, and so did 900 others with that backlog, but [a script shows it](../transactions/small-limits-void-attempts.md). The rule is unchanged.

## Record

- Class: D
- State: Fixed
- Test: `open_writes_finish_at_the_rate_of_the_backlog`
