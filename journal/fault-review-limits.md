# A review of the fixes for clocks, memory, ranges and connections

A model that wrote none of these fixes read them, and tried further variants on real processes. Each was one run of a throwaway
script against `epochkv dev`, in the dev profile, on a saturated 32-core machine, so no latency is judged. "Before" is the release build of `d8188ae`.
Clocks were moved by `crates/epochkv/tests/request_ids/clock_faults.c`. In most memory and range runs, another client read or wrote
every 20 ms without retries. None of its requests failed.

## The original faults

| Fault | Before | Now | Test in `crates/epochkv/tests/` |
|---|---|---|---|
| A start with clocks a year ahead for 8 s | Every new ID is expired | Writes work | `request_ids/clock_jumps.rs` |
| One UUID in both cases; an ID after its lifetime; a retry at the data limit | Twice; executes; refused | Once; expired; the result | `request_ids/outcomes.rs` |
| Permanent IDs fill the cluster | No command removes them | Removed | `request_ids/outcomes.rs` |
| 4,000 scans; 60 connections that do not read | 916; 2,103 MiB | 58; 130 MiB | `memory/buffers.rs` |
| Deletes of 4 KiB keys under a limit of 64 MiB | 1,112 MiB, and `data_bytes` is 0 | 145 MiB | `memory/stored_data.rs` |
| 200 silent connections per port, with 128 descriptors | `Too many open files`; a client in use is disconnected | Serves | `runtime/connections.rs` |
| A wiped node with 20,000 ranges | [The author's run](many-ranges.md) | Rebuilt | `fault_suite/range_count.rs` |

## What the variants found

### Lists of ranges

With 20,000 ranges and a bound of 1,280 MiB, 200 simultaneous calls of `GetDirectory` took a node to 1,511 MiB, of `/metrics` to 2,834, and
of `GetReplicaStatuses` to 2,921, with 123 connections closed. Each Rust client and each command fetches the directory, so a restart of an
application does this. Callers now take turns: the peak is 262 MiB, and every call is answered.

    cargo test -p epochkv --test memory listings    # 1,327 MiB without the fix

The cost is time. With 190,000 ranges a node serves about three directories per second, so 32 simultaneous commands took up to 12 s, and
more would time out. Sharing one encoding was not built: the copies would then leave faster than the clients read them.

### Request IDs that no command removed

IDs with a lifetime of a year filled a cluster as permanent ones do. So did old UUIDv7 IDs: each is answered as expired and leaves a record,
and a range starts at most eight intervals to reach such records. `request-id remove` removed neither, and writes stayed refused. It now removes
both. It keeps the results of IDs that live for at most an hour, because an operator cannot know which of those a library still retries.

    cargo test -p epochkv-kv --test retention removal

### Moves

After `replacement_timeout_ms`, the other node of a failed node's region took all its replicas. With two nodes per region and over half of
`max_data_bytes` in use, that node ends above its limit and holds every range, so all writes are refused. Doing nothing would have kept serving
with four replicas. A coordinator now sends the range's size, and the learner reserves it or refuses.

| Option | Verdict |
|---|---|
| The coordinator waits while the learner's gossip says full | 128 moves start at once, and the learner ends full. |
| The learner ignores the move | A waiting move blocks the range's splits and pins. A refusal abandons it. |
| One limit of 90% | A full node could not be replaced by an empty one. Moves off a draining or lost node may use the reserve. |

    cargo test -p epochkv --test memory moves

### An ID that executed after it had expired

Another review met two cases, and both are fixed.

- **An upgrade during a backward jump** (simulator seed 621). The range took its right horizon for one in the future and reopened the deleted IDs at once. On
  real processes a booking was then applied twice. A reopening now needs 30 s of steady clocks. The settling time of 10 minutes would be safer, but a cluster
  that needs the repair takes no write meanwhile. Clocks that stay behind for longer during the upgrade remain a caveat of the manual.
- **The first second after a start.** Before its peers had reported their clocks, a node stamped commands with time 0, and an ID from 2020 executed. Such a
  node now refuses, as unavailable, the IDs that have expired by its own clock. Clients retry them.

The tests are `upgrade/future_horizon.rs` and `request_ids/outcomes.rs`.

## Variants that passed

| Kind | Variant | Result |
|---|---|---|
| Clocks, with a settling time of 2 s | +45 s, −1 h and +100 years while running; +5 min at a split; +1 h at a wipe; −1 and −50 years at a start; +1 year corrected by a restart | New IDs work at once, a retry gets its result, and the replicas are equal |
| Upgrade | Three nodes upgraded in turn under expired, permanent and upper-case IDs, resolves, deletes and splits by size | Equal after each step. 435 retries in the other letter case got their results. |
| gRPC, 256 MiB | 8,000 unread resolves, or retries, of a record with a previous value of 1 MiB | 110 and 132 MiB; the resolves took 956 before |
| | 2 million empty requests in one batch; 200 connections with 300 unread calls; 250 with full stream windows | 59, 163 and 163 MiB |
| Redis | 250 connections with unread `RESOLVE`, `SCAN`, `COMMAND` or `ECHO` of 7 MB, or an unfinished command | 285 MiB |
| Python client | 100 threads of 1 MiB puts and gets, and scans, beside 100 connections that do not read | No failure; 273 MiB |
| Faults | 12 writers of 1 MiB while one of five nodes is paused, has syncs of 2 s, or is wiped | 629 MiB |
| Stored data | Fill, then delete seven eighths, with values of 2, 8, 66 and 530 kB in turn | 683 MiB |
| | One `leaderless` key full of previous values, with a wiped node | 414 MiB |
| | A cluster full of 1-byte values | Every key can be deleted |
| 20,000 ranges on six nodes | Split, status, backup, removal of IDs, stop and start, pause, pin of all, verify, drain, list, scan | Each ends within 53 s; 403 MiB |
| 128 or 96 descriptors | 200 connections per port that stop inside their first message, or idle after it | The log is written, and a restarted peer connects |

## Left alone

**Clocks that settled while ahead, and are stepped back.** After +70 s, new IDs of 60 s were expired. No replica can do better. It has deleted the
records that expire at the wrong times, and a retry of such an ID has the same fields as a new ID of that time, so accepting one accepts
both. Only the generator can avoid those times, by a lifetime that ends after them. It cannot tell this from node clocks that are ahead right now, so
a jump of 8 s would give it the longest lifetime, and an hour of such IDs is 31 GB at Delmora's rate. The manual now says to slew.

**A lifetime is enforced by the origin's time.** After a start with clocks a year behind, an ID executed after its lifetime, because the correction had not
settled. By the code, a single node whose clock is behind does the same. It still executes at most once, and the manual now says so.

**`Client::execute` and `submit` return an expired ID as a status.** They give the node's reply as it is, and their callers in this repository check it.

**A returning member stores its own ranges, whatever their size.** They grow only while it is unreachable, and the other members are limited meanwhile.

## Changed checks

- The simulator waits up to 60 s for new IDs after a wrong genesis at version 1. That is needed, since only the upgrade repairs it. The check had
  also moved behind the final verification in every run. It is back, and seeds 10,000 to 13,000 pass.
- A scan page used to end after 10,000 records, and now after 50,000, with a page of tombstones counting as one. Its new test asserts the exact end of the
  page, as the old one did.
