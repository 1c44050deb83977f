# The voyage example leaked capacity, and recreated a deleted leg

FA27, a later find and a lead, by independent tests of the clients, by models.

- One booking with an empty leg made every `recover` crash before the later bookings. The legs were not checked, and the first exception ended
  the loop. They are now checked before the record is written, an invalid leg counts as not reserved, and an error ends only its own leg or booking.
- A cancellation recreated a deleted leg, which was sold again: the release was an `add` without `if_present`. It has that condition now. If the
  earlier example has used the release ID, the mismatch is resolved.
- An exception gave Python's status 1, that of a cancelled booking, also after an unknown confirmation. It gives 4 now.

**Tests.** `test_bad_records_do_not_block_the_recovery_of_others`, `test_cancellation_leaves_a_deleted_leg_absent` and
`test_unknown_confirmation_has_its_own_exit_status`.

**Cost.** None.

## Record

- Class: A
- State: Fixed
- Test: `test_bad_records_do_not_block_the_recovery_of_others`
- Cost of the fix: None
- ID in the customer's list: FA27
