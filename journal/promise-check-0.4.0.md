# The promise check before 0.4.0

An independent check on real processes, by a model. It found two faults of Redis scripts:
[a lost write](bugs/redis/script-write-undone-in-its-round.md) and [a wrong error](bugs/redis/script-write-reported-as-unavailable.md).
