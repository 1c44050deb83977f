# Python's `load_endpoints` omits the file's `cluster_id`

Found by an independent test of [the fix for copies](bug-copy-commands-reach-original.md), by a model. **Open.**

**Symptom.** A killed `epochkv dev` leaves its `cluster.json`, and another local cluster takes the ports. `Client(Client.load_endpoints(path))` then writes to that cluster. The command line is refused.

**Cause.** The function returns a list of addresses, and without `cluster_id` the endpoints decide the cluster. No fix was tried: it needs another return type or a new constructor, and concerns only local clusters.

**Test.** `test_endpoints_of_a_stale_cluster_file_are_refused` is an expected failure.
