# `export --output` widened a file's permissions

Found by a review, by a model.

**Symptom.** The replacement had no ACL, and its group got the permissions of the ACL's mask. In a directory with a default ACL it gained that one.

**Cause.** Only the mode and the owner were copied.

**Fix.** The ACL is copied before the mode, and an inherited one is removed.

**Cost.** Two system calls.

## Record

- Class: A
- State: Fixed
- Test: `export_keeps_the_acl_of_an_existing_file_and_inherits_no_other`
