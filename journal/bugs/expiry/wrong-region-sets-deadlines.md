# One region's clocks decided on deadlines

Found by an independent test of the core, by a model. With 51 nodes in three regions, `EXPIREAT` deleted keys 300 s early. With 10 nodes, a restarted node set deadlines 600 s late.

**Cause.** In a grid most sources were in the own region. At a start the first three readings, which are the nearest, set the time, and the right majority then looked like an unsettled step.

**Fix.** A time needs half of all sources, and a grid takes them from all regions in proportion. New deadlines follow the majority at once. [The design](../../one-clock-for-deadlines.md) has the options.

**Cost.** A node's first deadline waits for one round trip.

## Record

- Class: A
- State: Fixed
- Test: `wrong_region_changes_no_deadline_in_a_full_mesh_or_a_grid`
- Cost of the fix: A node's first deadline waits for one round trip.
