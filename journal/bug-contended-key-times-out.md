# Writes to a contended key time out under a strict `leaderless` pin

Row FB15. Open. [The earlier entry](contended-dependencies.md) has the cause and the first hold, which `1856e39` removed. Two further attempts ran on code that was never released:

| Attempt | Failed, of about 1,500 writes to one key with two nodes killed and two slow disks; one run each |
|---|---|
| No hold | 1,319 |
| Hold an origin's writes only while the first unexecuted command of every lane is committed, and its dependencies have arrived | 734, and 424 in a longer run. The deleted simulator test passed, and the large switches filled their logs unchanged. |
| The same, and a key that has been held continues in rounds: an origin proposes its next batch when its previous one has executed | 124 |

The expected failure is `tests/known_issues/stress/contended_key_times_out.py`.
