# A second look at the lease fixes

A model that had not written the fixes for held notices and for `host` tried further variants of both kinds.

## Finding

`scripts/start-node` set `host` to the machine's address. That is the same guess as the host name: two virtual machines of one hypervisor
have different addresses. The script no longer sets it.

## Scripted

`crates/simulator/tests/regressions/lease_variants.rs` runs each fault at nine times while the lease rests on one member. None gave a stale read.

| Variant | What protects the read |
|---|---|
| The member is killed, or loses power, and returns within 1 ms | A process accepts no closing at first. |
| The second clock restarts | Its earlier readings are dropped. |
| The second clock freezes | The leader's own clock ends the lease. |
| Echoes or readings arrive 700 ms late | An echo counts from when its request left, and a reading only for reads before its probe. |
| The leader or the member has a slow sync during a cutover | The leader takes no read after its `LaneEnd`. |

## Checked by reading

| Variant | Result |
|---|---|
| A snapshot replaces a sealed voter, and the new replica has forgotten its grants | Only an unusable replica can be replaced within its epoch, and that accepts nothing. |
| A read arrives in the same microsecond as a probe or a heartbeat that has left, now that a flush has three calls | Each call that gives frames advances the time. |
| A frame of the leader's dead boot is echoed to its new one | The echo is addressed to the dead boot. |
| A link reset drops a seal notice | The leader disconnects the member at the reset. |
| A node loses its `host`, or the node list has an old guess | The node answers no probe without one, and each reading names its own source. |

Not tried: two live processes with one node ID, of which the old one keeps echoing.
