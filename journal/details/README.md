# Design details

These are the pages of `docs/internals/` at commit `21676468`, shortly before release 0.4.0, without their links into the manual.
They have the thresholds, special cases, measurements and test inventories that [the present pages](../../docs/internals/architecture.md) omit. They are not updated.

- [Architecture](architecture.md)
- [Independent audit](audit.md)
- [Benchmarking](benchmarking.md)
- [Expiry and holds](expiry.md)
- [Incremental backups](incremental-backups.md)
- [Local reads](local-reads.md)
- [Model check](model-check.md)
- [The network between nodes](network.md)
- [Placement and the configuration log](placement.md)
- [Protocol policy](policy.md)
- [Protocol](protocol.md)
- [Redis scripts](redis-scripts.md)
- [Snapshots](snapshots.md)
- [Storage](storage.md)
- [Testing](testing.md)
- [The transaction checker](transaction-checker.md)
- [Transaction settlement](transaction-settlement.md)
- [Transactions](transactions.md)
- [Watches](watches.md)
- [The programmer's manual](programmers-manual.md): the sections of the guide and the reference that lost detail

These pages have the measurements of earlier releases and development builds. [measurements-0.4.0.md](../measurements-0.4.0.md) has the later ones.

- [Performance](performance.md): the peak load, contention, transactions, etcd and the roofline
- [Failures, switches and other scenarios](performance-scenarios.md)
- [Component benchmarks](component-benchmarks.md)
- [Separate machines](separate-machines.md)
- [Large clusters](scale.md)
