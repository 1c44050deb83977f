# Two backups into one directory destroyed each other

FA14. Found by an independent test that followed other databases' bug reports, by a model.

**Symptom.** Two commands that started together both exited with 0, and the directory failed its checksums.

**Cause.** `backup` and `salvage` checked that the directory was empty, and claimed nothing until their first range file.

**Fix.** They create the file `unfinished` exclusively, check for other entries only then, and remove it at their end. A file works on
shared volumes on which locks do not.

**Test.** `directory_that_has_no_range_file_yet_is_refused_to_a_second_command`.

**Cost.** A killed command leaves that file, so its directory must be emptied even if it has no range file.

## Record

- Class: A
- State: Fixed
- Test: `directory_that_has_no_range_file_yet_is_refused_to_a_second_command`
- Cost of the fix: A killed command leaves that file, so its directory must be emptied even if it has no range file
- ID in the customer's list: FA14
