# Expiry and holds

An application that died during a booking leaked its capacity. Holds return it by themselves, and share one timer with expiring keys. `docs/internals/expiry.md` has the design.

## Decisions

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| The condition of an expiry | The key's deadline is at most the time in the command. | The design's "version that set the deadline". It needs another field, and a restore renumbers versions. |
| The clock | The cluster's wall time only | The design also measures the duration on each executing replica's monotonic clock. A replica that executes 8 s late would then extend the key. |
| Why a confirmation lost | The tombstone keeps the end and a hash of the hold's ID. | `NotFound` for all: a user cannot tell a booked hold from an expired one. |
| The retry of a release | The fingerprint omits the legs, so the retry runs on the hold's key alone. The operation has a hash of the hold that was read, so it cannot end one without its legs. | A resolve: it does not detect that the ID was used for another request. |
| Who expires a key | The range's members divide the keys by hash, and take turns of 5 s. | The coordinator: holds with one prefix start in one range, so one node would originate them all. |
| Expiry during a restore | A restored deadline pauses its range until a logged resumption. | Restoring holds last: a repeated restore would find legs that expiries have changed. |
| The request records of a hold's expiry | A generated ID, so they last a minute. | The design wants none, but a part without an ID is a read part. |

## What failed

- **The timer read only the store.** A snapshot pauses draining for up to 8 s, and seed 1 of the family `holds` had a hold that lasted 7 s too long. The timer now also reads the views, which keeps it from repeating an expiry that is decided but not drained.
- **A deadline used only the peers' clocks**, so that a minority would have no effect. After a stop of the origin's monotonic clock their readings lag, and seed 22 expired a key 2.4 s early. The design's `get_latest_time_s` counts the own clock if it is within 15 s, so a clock that is 10 s fast
  extends every key by 10 s. The own clock now counts without the lead that it has had for 5 s. A node that was stopped together with its wall clock can still set an early deadline until it has new readings.
- **With a bare majority of readings, one fast clock set the deadline** (seed 500020022: 96 s late). Nothing shows which side is right then, so the node refuses deadlines until more clocks report.
- **Returns started at multiples of 250 ms.** That aligned their starts and not their stamps, made bursts of 4,096 transactions, and delayed each release. The origin now aligns the stamps, to 50 ms.
- The mutant `expiry-is-not-repeated` survived a partition of 8 s, because the next member took its turn. The test's partition now lasts 30 s.

## Measurements

`workloads/transactions/mass-expiry.toml` on 5 nodes, which shared 4 cores with the generator, on a machine with a load of 40 to 55. There is one run of each, and every answer was checked. No expiry failed or was without effect.

| Holds within one second | Bookings/s | Absent after the deadline, p50 / maximum | Booking p99: before / during the creation / during the expiry |
|---|---|---|---|
| 5,042 | 1,125 | 749 / 961 ms | 251 / 362 / 343 ms |
| 9,984 | 2,250 | 1,216 / 2,609 ms | not recorded / 1,661 / 1,116 ms |

The target of 100,000 holds on 45 nodes was not measured here, and at this scale bookings did not keep their p99. An expiry costs about what the creation does, and no function of the timer had over 0.2% of a node's samples.
Not tried: spreading a burst over the rest of the 3 s, which would lower its peak by a third. Several holds in one transaction would save little, because each part names all keys and votes to all.

In the store's benchmark, three alternating runs, an add took 1,042 to 1,061 ns before the lifetimes, and 1,061 to 1,073 ns after. On 2,000 keys it took 993 to 1,034 ns, and 1,028 to 1,034 ns.
