# One transient S3 error failed a backup or restore

**Found by** an independent test of the S3 client against a mock server, by a model.

**Symptom.** A reset or `503 SlowDown` after 20 s of a transfer, 5 s of throttling, or one `400 RequestTimeout` ended the command. An unused prefix was "not empty" after a lost reply to the first `PUT`, or with a console's directory object.

**Cause.** The library counts its retry timeout from the start of the first attempt, ends after ten short delays, and repeats no status 400. The repeated conditional `PUT` met its own object. The listing included `PREFIX/`.

**Fix.** Each operation is repeated for 60 s after its first failure, and at least twice. The claim has random content, which a refused `PUT` reads back. The listing omits the prefix's own object.
A longer timeout in the library would neither cover `RequestTimeout` nor sign the request again.

**Cost.** During a lasting outage a command fails after one to three minutes, including its attempt to remove its objects. A connection that fails before the server's first answer is repeated only by the library, so that a wrong endpoint or certificate still fails within seconds.

## Record

- Class: B
- State: Fixed
- Test: `requests_are_repeated_after_a_request_timeout`, `unused_prefix_is_empty_despite_a_lost_reply_or_a_directory_object`, `retries_are_timed_from_the_first_failure_and_need_a_server_that_has_answered`
