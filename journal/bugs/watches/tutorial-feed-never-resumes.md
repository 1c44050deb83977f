# The tutorial's feed failed at every start once its cursor had expired

An independent test that followed the manual, by a model, found it.

**Symptom.** After a restore, `follow_bookings` raised `CURSOR_EXPIRED` at each start.

**Cause.** The example lacked the recovery that the guide describes.

**Fix.** It marks its rows as stale and removes the cursor in one commit, lists the keys again, and deletes the rows that are still stale when it has caught up. The marks survive a crash during the listing.

## Record

- Class: C
- State: Fixed
- Test: `test_feed_lists_again_after_its_cursor_has_expired`
