# A follower waited for ever for a donor whose bulk channel was stuck

Found by a review of other fixes, by a model, from the code.

**How it showed.** In the simulator, a restarted node whose nearest peer delivered nothing on its bulk channel never voted again, although three other donors were available.

**Cause.** Only a suspicion of the donor ended a requested copy, and heartbeats use the other channel. Silence alone proves nothing, because a donor sends one snapshot at a time.

**Fix.** The donor answers probes on the bulk channel. After 10 s without an answer or an item, the follower asks the next donor. That timeout doubles whenever the channel proves to be only slow.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `follower_changes_its_donor_when_the_bulk_channel_is_stuck`
- Cost of the fix: Needs cluster version 6. A link that takes over 10 s for one frame restarts its copies up to six times.
