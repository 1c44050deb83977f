# Each duplicate in a queue copied its stored result

Found by an independent test of transactions, by a model.

**Symptom.** A transaction had a request record of 1 MiB. One batch of 49 kB with 2,000 resolves or retries took the replicas past 1,300 MiB, and again at each restart.

**Cause.** `check_queued_ids` copied the record into each entry, and the proposer charged nothing for it.

**Fix.** Duplicates share the bytes of a large record, which also helps the replay of an existing log. A snapshot still writes each entry's copy, so a duplicate that joins a queue must also [reserve](../../reserved-bytes.md) the record's size.

**Cost.** The retry of a transaction that returns no value, and has a record above 1 KiB, takes a second attempt.

**Test.** `queued_duplicates_of_a_request_with_a_large_record_stay_within_the_bound`, and `queued_duplicate_reserves_the_result_before_and_after_its_drain`.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `queued_duplicates_of_a_request_with_a_large_record_stay_within_the_bound`
