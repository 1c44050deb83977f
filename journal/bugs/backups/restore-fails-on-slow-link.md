# A restore over a slow link fails, and uses up its target

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** At 20 Mbit/s, the restore of 120 MB ended after 32 s with status 4 and `no node answered`.

**Cause.** The loader submitted 64 MiB at once, and its window shrank only by count. Each command's timeout ran while it waited for the link, and its hedge sent it again.

**Fix.** The limit on bytes starts at 2 MiB. It grows by the size of each prompt command and shrinks by that of each slow one, like the limit on the count. `import` has the same loader.

**Cost.** A load of large values needs five round trips to reach 64 MiB in flight.

## Record

- Class: B
- State: Fixed
- Test: `window_keeps_the_queue_of_a_slow_link_short_and_opens_on_a_fast_one`
