# Review of the rewritten manual

A model that had not written the manual followed it with the executable of commit `cb2ce50d`, and compared it with the pages of commit `63122821`.

## What ran

| Page | Result |
|---|---|
| README: the booking and `demo` | As shown. The demo made 90,286 requests, none failed, and its check passed. |
| Tutorial | All 30 statements gave the shown results, including a booking after the kill. Its `epochkv dev --nodes 5` was refused in the directory of the README's cluster. |
| Deploy, maintenance | Every `sh` block, with TLS and tokens. Local processes on the addresses of one network namespace replaced the machines. |
| Backups | A full backup, increments, a series, the undoing of a deploy, a restore, and a salvage of 3 and of 5 directories. The restore was refused while `EPOCHKV_CLUSTER_ID` was set as the deployment page advises. |
| Upgrade | From 0.3.0 one node at a time, without load; that release's refusal of the upgraded directory; and its restore of a backup that the new executable took before the upgrade. |

Not run: the installation commands, systemd, SSH, rsync, S3, Docker, Kubernetes, grpcurl and the rotation of credentials.

## Guarantees

The five promises, the fault classes, the five availability rows, the 10 cases outside the model and the 6 faults that no node can see have their earlier content. No case was added.
One sentence had become weaker: any ID between two disputed times could wait, where earlier only a node that starts during the dispute made it wait. That condition is restored,
with the refusal of an ID from the future, the scope of a refusal, and the limit of seven lifetimes.

## Other corrections

- The numbers of the operator's pages and of the limits were compared with the code's constants, and the quoted names with the source. None differed. Behavior without a named constant was only sampled.
- `memory.md` said that a node with an exhausted reserve refuses a read of several keys if one is absent. `check_part` admits such reads, which store no tombstone.
- The undoing of a deploy filtered both exports. By its steps, that would delete a key which had a deadline in the backup and had lost it since.
- Restored: an increment's overlap with its base, the switch that a backup can cause, the seeds that `cluster init` needs, the tolerance of balancing, and several details of Redis, gRPC and holds.

## Open

`cluster init` with the ID of another cluster answers `the node is not part of an initialized cluster`, and names neither `EPOCHKV_CLUSTER_ID` nor the ID.
