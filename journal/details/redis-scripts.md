# Redis scripts

No replica runs a script, so replicas cannot diverge. The node that takes it reads the declared keys, runs it on that copy, and commits the net change of each key as
one [transaction](transactions.md) that checks every key's version. After a conflict it runs the script again. The code is in `crates/resp/src/scripts/`, and the
guide has the limits.

## Rounds

A connection turns consecutive scripts on the same keys into one *job*. For each set of keys, a node runs one *round* at a time: a read, the waiting jobs in order, and a commit.
Scripts whose key sets differ but overlap run in separate rounds, and can conflict like those of two nodes.

| The round | Its replies are valid because |
|---|---|
| Changes a key | The commit starts after each job has arrived, and checks the version of every declared key. |
| Changes nothing | The read started after the job had arrived. A later job waits for the next read. |

A commit that expects a conflict also reads its keys, so its abort returns the state for the next run. After a success on contended keys, the node waits until they have been
unchanged for four of its commit times, and for at most 12 commit times or 1 s. That leaves turns for nodes with longer round trips.

At its timeout, a connection *withdraws* the job, which then joins no further commit. If a commit already includes it, the reply is `UNKNOWN`, and the connection resolves that commit's
request ID before its next command on those keys. The other jobs of a cancelled commit run again.

## ONCE

An aborted commit uses up its request ID. So the commits of one script form a chain: the first has the client's ID, and each later one has an ID that is hashed from the previous
one, with the same expiry. A commit is submitted only after the previous one has aborted, so at most one applies.

Each key's part starts with the operation `StoreReceipt`, which puts the reply into the request record. The transaction's fingerprint covers only the script's hash and its arguments.
A retry, through any node, runs the script and walks the chain, until a commit applies or finds the record of an applied one.

`RESOLVE` walks the chain too, and cancels its first unused ID. A resolve through gRPC is refused if the first commit has aborted.

## Sandbox

| Lane | Threads | CPU time | Memory | Source |
|---|---|---|---|---|
| Short, where every script starts | 2 | 2 ms, with a second try | 1 MiB | 16 KiB |
| Long, where it starts again after exceeding that | 1 | 250 ms | 32 MiB | 64 KiB |

Connections take turns on each lane. A round starts no further script after 10 ms, or after 1 MiB of replies. A long script leaves the shared round of its keys.
The interpreters' memory, at most about 40 MiB, is outside the client buffers. The copies of the keys count towards them.

Each thread keeps one Lua 5.1 interpreter. A run gets a new table of globals, and the libraries are read-only. A hook checks the time every 64 instructions. No hook runs inside a C
function, so `sandbox.lua` replaces those that could run long or overflow the stack: patterns, `string.rep`, `table.insert`, `table.remove`, `table.sort`, `unpack` and `xpcall`.
`pcall` does not catch an exceeded limit. Bytecode is refused.

The interpreter is C code inside the node's process, and any client with a role can run it.
