# Another client's `SCAN` cursor revealed key names

Found by an independent test of tokens and limits, by a model.

**Symptom.** A token with prefixes got an empty page or `NOPERM`, depending on whether its pattern sorted before the key of a guessed cursor.

**Cause.** Cursors are consecutive, and the grant was checked after the cursor's key had replaced the interval's start.

**Fix.** A cursor whose key the token does not cover is unknown, and the attempt does not mark it as used. Random cursors would need a second index for the eviction order.

**Cost.** One lookup of the key in the prefixes per `SCAN`.

## Record

- Class: A
- State: Fixed
- Test: `cursor_at_an_uncovered_key_is_unknown`
