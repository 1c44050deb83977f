# Local reads

73% of the peak's requests are reads, and each took a majority round trip. The design (dated promises, with grants for the closing) came with a model; [the internals page](../docs/internals/local-reads.md) has the rules as built.

Its author stopped responding before the measurements and the documents. The lead merged the code as it stood, and wrote these pages from the code and the design. The author's own failed attempts are therefore not recorded.

| Alternative, from the design's model | Why not |
|---|---|
| Delay promises without dates, assuming only clock rates | Writes take 314 to 372 ms |
| Roster leases | 236 to 338 ms of network time |
| Known minimum delays | Operators cannot guarantee them across route changes |
| `adjtimex` as the bound | Its `maxerror` grows by 32 ms per poll, and systemd-timesyncd resets it |

The policy keeps every unpinned range in timestamp order under this setting, whatever the state of the clocks, so that a lost bound causes no switch.
The seed families check serializability without strictness: two local gets can see a transaction and miss its unacknowledged predecessor.
