# Splitting the node into parts

## Problem

`Node` was one mutable object. Its methods were spread over 13 files, 15 of its 16 fields were visible in the whole crate, and a struct
named `Shared` had 18 public fields. Twelve files imported each other in a cycle. No signature said what a function could change, so
failure detection, admission and sharding could not be changed independently.

## Options

| Option | Result |
|---|---|
| Every part is pure, and returns all of its messages and records as values | Not built. A vote would become a value in a vector before it is encoded, on the hottest path. Today it is encoded straight into its link. |
| One crate per part | Not built. The compiler would forbid cycles, but every internal type would become public API. |
| Layers in one crate, with a context of services below the parts | Chosen. A part gets the replicas and the context as parameters, and whatever must go upwards is a return value or an entry in `Events`. |

The cycles had four causes.

| Cause | Change |
|---|---|
| Replicas answered requests, so the table of requests was in the shared struct, and routing used the replicas. | `execute_instance` and `apply_closing` return outcomes, and `RequestRouter` is above the replicas. |
| The coordinator put its commands into the table of requests. | They go into `Events`, and `ConfigurationClient` collects them at the tick. |
| Frames, log records and snapshots were defined next to the code that produces them, and contain each other. | They are plain data in `format`. |
| Higher modules added methods to `Range` and to the shared struct, and lower ones called them. | No import shows this, so `tests/module_graph.rs` forbids it separately. |

## Showing that nothing changed

The simulator hashes every frame and log record with its time. Each step kept that fingerprint over 200 seeds
(`epochkv-simulator --seeds 0..200 --counters`). Other commits landed in between, so each step has its own baseline.

| Step | Fingerprint before and after |
|---|---|
| Renames | `fd3629f4250861d6` |
| `EpochNumber`, `Timestamp`, `LogPosition` | `a0c4bfa3d353c3ea` |
| The parts; `Role` and `Transition`; the assertions | `a223e99a89c411ca` |

One change could not keep it, and has its own commit: catch-up took its stream IDs from the request numbers, and now counts them itself.
The prefetch of a request's slot moved from the poll to one group ahead of its execution. Its effect on speed was not measured.

## Mutants

Range supervision and the configuration log are built so that their bugs cannot give a wrong answer, and the mutation suite counted only
safety failures. So it now lets a mutant be marked as a stall. Of 14 new mutants, 12 are caught, each by a seed below 200
(`.ci/suites/mutants NAME`): 3 by a safety check, and 9 as stalls. Two survived and are not in the suite.

| Survivor | Seeds | Probable reason |
|---|---|---|
| A closing creates a part of a split that the node has already removed | 3,000 | The part must arrive as a snapshot and move away again while its parent's closing is still unexecuted. |
| The directory accepts a delta that starts after its version | 1,200 | A node asks for the changes since its own version, which never falls within a boot. A test of `control` covers the case. |

## Left alone

- A closing's released encoding has no field for its transition, so the successor's `Cause` carries it. Only `format/transition.rs` decodes that.
- Whether a majority is reachable is not part of `Role`. It changes in both directions, and applies to every role of a member.
- `apply` returns only its result. Nothing consumes a list of changes yet, and building one would cost every write.
- The fields of `Range` and `RangeData` are visible to the parts above them, which work on replicas throughout.
- `storage` keeps plain integers for log positions, because it does not depend on the crate that defines `LogPosition`.
