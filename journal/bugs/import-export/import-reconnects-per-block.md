# An import failed when its only endpoint stopped

Found by an independent test of other fixes, by a model. It was caused by the import's blocks; 0.2.0 does not have it.

**Symptom.** The node in `--endpoints` stopped, and the others served. The import finished its block, and exited with 4.

**Cause.** Each block connected new clients, which knew only the given endpoints.

**Fix.** An import or a restore connects those clients once.

An independent test of that fix, by a model, found that a restore's other calls still had only the given endpoints. It now learns every node's address first, as a backup does.

**Tests.** `import_continues_through_other_nodes_after_its_only_endpoint_stops` and `restore_continues_through_other_nodes_after_its_only_endpoint_stops`, which fail without their fixes.

**Cost.** None.

## Record

- Class: C
- State: Fixed
- Test: `import_continues_through_other_nodes_after_its_only_endpoint_stops`
- Cost of the fix: None
