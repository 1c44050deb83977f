# A refusal blamed a missing majority although the range had one

An independent test of the upgrade, by a model, found it.

**Symptom.** During an upgrade, the retry of a [removed request ID](../request-ids/removed-ids-without-trace.md) got `TRYAGAIN no majority of the range's replicas answered within the request timeout`.

**Cause.** `Refusal::Unavailable` has one text. A node also gives that refusal while the range awaits the trace of a removal, or while the clocks do not agree on whether an ID has expired.

**Fix.** The text names both causes, in every interface. A field for the cause would change the peer protocol, and was not tried.

**Test.** `unavailable_error_names_both_possible_causes` fails without the fix.

**Cost.** None. The text still does not say which cause applies.

## Record

- Class: C
- State: Fixed
- Test: `unavailable_error_names_both_possible_causes`
- Cost of the fix: None
