# No Rust client could connect behind two silent regions

An independent test of the clients, by a model, found it. With 18 paused nodes first in the list, every command failed after 10 s although
three regions served.

**Cause.** Silent endpoints occupied all nine calls that pin the cluster, and the failover afterwards began at index 0 and added one
endpoint per `hedge_delay`.

**Fix.** Both libraries ask the further endpoints for the cluster's ID when the first nine are slow. After a slow pinning the Rust client
starts at an endpoint that answered, and its failover divides `hedge_delay` by the count of open attempts. It costs more connections while
endpoints are slow. A Python call still moves on by one endpoint per `attempt_timeout_s`.

**Test.** `client_connects_behind_silent_endpoints`.

## Record

- Class: B
- State: Fixed
- Test: `client_connects_behind_silent_endpoints`
- Cost of the fix: See the entry
