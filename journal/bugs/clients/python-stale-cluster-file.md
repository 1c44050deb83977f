# Python's `load_endpoints` omits the file's `cluster_id`

Found by an independent test of [the fix for copies](../cluster-identity/copy-commands-reach-original.md), by a model.

**Symptom.** A killed `epochkv dev` leaves its `cluster.json`, and another local cluster takes the ports. `Client(Client.load_endpoints(path))` then wrote to that cluster. The command line is refused.

**Cause.** The function returned only the addresses, and without `cluster_id` the endpoints decide the cluster.

**Fix.** It still returns a list of strings, of a subclass that carries the file's `cluster_id`. An endpoint that answers with another ID has no vote.
The option `cluster_id` takes precedence. A subclass of `list` was rejected, because a slice would lose the ID.

**Cost.** A program that creates its local cluster again must load the endpoints again. `yaml.safe_dump` refuses the subclass, as an independent test by a model found; the changelog has the step. A file without `cluster_id`, of 0.2.0 or after `fault wipe`, is not checked.

**Tests.** `test_endpoints_of_a_stale_cluster_file_are_refused` and `test_loaded_endpoints_are_strings_that_keep_the_cluster_id`.

## Record

- Class: C
- State: Fixed
- Test: `test_endpoints_of_a_stale_cluster_file_are_refused`
- Cost of the fix: Endpoints must be reloaded for a recreated cluster
