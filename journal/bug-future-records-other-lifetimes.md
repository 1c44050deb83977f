# Records of a forward jump with many or long lifetimes keep a cluster full

Open; a remainder of row FB6. Found by an independent test of the fixes, by a model.

After a jump of 3 s, writes were still refused 166 s later if the IDs had nine lifetimes, or one of a day. [The fix](bug-other-future-records-filled-node.md) adds one expired interval
per lifetime of up to an hour, and at most eight. By reading, those eight then also prevent a later abandonment. No further fix has been tried. One would abandon by creation time,
with one interval per jump.

The expected failure is `tests/known_issues/core/future_records_other_lifetimes.py`.
