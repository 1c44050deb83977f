# A second import resumed from the checkpoint of one that still ran

Found by an independent test of the tools, by a model.

**Symptom.** An import was suspended, and the same command ran again and finished. A client changed an imported counter. The first process continued and reset it.

**Cause.** The checkpoint had no owner. The two processes shared the request ID of one block, and each made its own for the later ones.

**Fix.** An import locks its input file, and a file in the state directory that is named after the cluster, the records and the mode. A second import with the same identity is
refused with status 3. One that loads the same file into another cluster runs, and keeps its checkpoint in the state directory.

**Test.** `running_import_refuses_a_second_one_only_in_the_same_cluster`, which fails without the fix.

**Limits.** Two users or machines exclude each other only through the input file, so only if its file system has locks and the first has saved `FILE.progress`.

**Cost.** None measured.
