# A script's limit of written values counted other scripts

Found by an independent test of the clients, by a model.

Of 64 pipelined scripts that each wrote 100 kB, some got `ERR written_size 3100000 exceeds max_written_size`. The limit is that of a
commit, which the scripts of a round share.

A script that exceeds it behind other writes now ends the round, and runs again in the next. It fails only if it exceeds the limit
alone. That costs one more run of that script.

## Record

- Class: C
- State: Fixed
- Test: `test_written_size_counts_only_its_own_script`
