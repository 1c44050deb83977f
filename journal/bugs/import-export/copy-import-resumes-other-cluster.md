# An import into the original resumed the checkpoint of its copy

An independent test of the fix, by a model, found it. An import into a copy was interrupted. An import of the same file into the original then
exited with status 0, and stored 8,000 of 10,000 records.

**Cause.** The checkpoint identified its cluster only by `cluster_id`, which a copy shares.

**Fix.** The checkpoint records `cluster_name`. An import that would resume one with another name is refused, because starting again would repeat
writes in a renamed cluster. An import does not supersede a checkpoint with another name. The field is outside the checksum, so the earlier and
the new format are compatible in both directions.

**Cost.** After a cluster is renamed, or if no upgraded endpoint answers, resuming needs the removal of the field, as the error says.
A checkpoint without a name still resumes in any cluster with its ID.

**Test.** `import_neither_resumes_nor_supersedes_a_checkpoint_with_another_cluster_name` in `crates/epochkv/tests/cli/import_export.rs`.

An independent test of that fix, by a model, found the next two regressions.

## A partly upgraded cluster refused a resume at random

**Symptom.** With 2 of 5 nodes upgraded, 19 of 90 identical reruns were refused.

**Cause.** `ask_endpoints` returned at the first majority, which can consist of nodes that report no name.

**Fix.** After such a majority it collects the names of the further endpoints with that ID until the vote's deadline, and takes one if they agree. With 3 nodes of 0.2.0 and 2 upgraded ones,
48 of 90 reruns were refused before the fix, and 0 of 90 after it. The error for a missing name now asks for an upgraded endpoint.

**Failed attempt.** Taking the first name pinned one node's mistyped name, as an independent test by a model showed. `export` also voted twice, because it copied its options before the vote; that has no test.

**Cost.** A mistyped name is still pinned if only that node is upgraded; an import that spans the upgrade then stops with status 4. If the majority reports no name, a Rust client starts after its slowest endpoint, within `hedge_delay`. With one of five nodes of 0.2.0 paused, `range list` takes 1.03 s instead of 0.01 s.

**Tests.** `client_learns_the_name_after_a_majority_without_one` and `client_pins_neither_of_two_names_after_a_majority_without_one`.

## An import after a rename did not supersede the old checkpoint

**Symptom.** After a rename and an import of other values, the old checkpoint resumed once its name was removed, and about 1,000 of 3,000 keys kept the other values.

**Cause.** `supersedes` took another name for another cluster, also when it marked the conflicts of streams.

**Fix.** A new import is refused while its path has an overwriting checkpoint with its ID and another name. A stream's conflict is marked under any name.
Removing the checkpoint was rejected: an import into a copy would make the original's rerun undo deletes. The error for the same records now says that deleting the file can do so.

**Cost.** Both refusals also apply to a copy, where they are needless.

**Tests.** `import_of_the_edited_file_in_a_renamed_cluster_leaves_no_overwriting_checkpoint`, `import_in_a_renamed_cluster_marks_the_conflict_of_an_overwriting_stream`,
`import_of_the_edited_file_into_a_copy_keeps_the_overwriting_checkpoint_of_the_original` and `refusal_of_a_resume_in_a_renamed_cluster_names_remedies_that_work`.

## Remaining

In these cases the ID and the name do not distinguish the same cluster from a copy.

| Case | Expected failure |
|---|---|
| A resume after a rename is refused | `import_resumes_in_a_renamed_cluster` |
| A resume is refused if no upgraded endpoint answers in time | `import_resumes_through_endpoints_without_a_cluster_name` |
| A checkpoint without a name resumes in a copy | `import_into_a_copy_does_not_resume_a_checkpoint_without_a_cluster_name` |

## Record

- Class: A
- State: Partly fixed at 0.3.0
- Later: [the remaining cases of class A](../../wrong-answers-of-0.3.0.md)
- Test: `import_neither_resumes_nor_supersedes_a_checkpoint_with_another_cluster_name`
- Cost of the fix: After a rename, resuming needs the removal of the checkpoint's name. A client of 0.2.0 nodes starts up to 1 s later.
