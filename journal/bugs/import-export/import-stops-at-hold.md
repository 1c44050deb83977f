# An import stopped for good at a hold, and blamed the clocks

**Found by** an independent test of expiry and holds, by a model.

**Symptom.** If one record's key was a hold, the import ended with `a put had status KeyIsHold; check the nodes' clocks`, and so did every rerun.

**Cause.** Every unexpected status counted as a clock error. A rerun repeated the block's request ID, and got the stored result also after the hold had ended.

**Fix.** Without `--overwrite`, a hold is an existing key. With it, the refused records get a block and a request ID of their own. If that is refused too, the import stops and names the keys, and a rerun repeats only these.
Skipping them and reporting them at the end would need a list in the checkpoint, which 0.4.0 would take for damage.

**Cost.** A load keeps a reference to the key of each command in flight. An overwriting import does not continue past a hold.

## Record

- Class: C
- State: Fixed
- Test: `import_keeps_a_hold_and_overwrites_its_key_only_after_its_end`
