# A salvage stops keys, and merges by version

**Problem.** Twelve bug entries patched the replay of a log on a snapshot with lost request records, and three known issues remained: a logged retry applied again, a damaged
directory beside an intact minority lost the writes or the records of one of them, and a saved remnant lost writes that another directory had.

**Cause.** The replay guessed. It executed an ID that looked new by its time, and unconditional writes after a skipped one, with an estimated version. Such states are no part of
the key's history, so they could not be compared, and each fix added evidence (positions, stamps, digests) to compare them anyway.

**Choice.** Every source gives each key a prefix of one history. Versions then order the sources, and the merge is a maximum and a union.

1. A key stops at its first write that depends on a lost chunk.
2. A remnant keeps its executed state and its log apart, also in its file. All sources of an epoch execute the same closing: the chosen one if a remnant has replayed it, all
   logged commands if the epoch is the latest, and otherwise nothing.

**What the first design missed.**

| Case | Found by | Rule |
|---|---|---|
| A purge raises the version floor over tombstones that are lost or were skipped. Later versions and conditions then differ, also if only keys were lost. | Reading | A remnant repeats no purge, and stops the absent keys. |
| A `resolve` on such a key stores a wrong version. | The property test, in its 15th case | It is answered as expired. |
| Two leaderless replicas have different tails of the latest epoch, each with version 1. A union of their records claims both writes. | Reading | The logs are merged before any source executes. |
| "Earlier epochs contribute only committed commands" drops an acknowledged last write, whose execution is not yet logged. | Reading the existing tests | Remnants keep the closings. |
| A `.salvaged` file of 0.3.0 or earlier may hold guessed states. | Reading | It is used only where nothing else is, unless the set-aside snapshot shows that no request record was lost. |

| Rejected option | Reason |
|---|---|
| Execute an ID that is dated over an hour after the snapshot | It still trusts the clocks, and a log rarely spans an hour. |
| Execute the tail when the remnant is saved, as before | A file of an earlier epoch could then contribute nothing. |
| Merge every incomplete range at the end | It needs memory for all data. A merge ends with its last directory, and a range without remnants needs none. |

**Cost.** If the last chunk of a snapshot is lost and no other directory has the range, all writes since that snapshot are lost; before, those with new IDs were mostly kept.
Without a range's version floor, a deletion whose tombstone was purged loses against an older directory's value. Both are reported as incomplete.

**Tests.** `replay_gives_only_real_states_and_a_merge_gives_the_later_one` compares random histories with an intact store (4,000 cases passed). The simulator now requires one history per
key in incomplete ranges. With the executable of 0.3.0, `each_key_comes_from_the_directory_with_its_highest_version` gives 500 for 8, `skipped_write_is_copied_into_a_saved_remnant`
7 for 499, and `lost_request_record_is_taken_from_an_intact_directory_of_an_earlier_epoch` 2 for 1.
