# Healthy ranges were unreachable without the configuration log

Row FB12. Found by an independent test of the core, by a model.

## How it showed

While the configuration log had no majority, requests failed through every node that was no member of the range: after a move that the log had not recorded, and
after a simultaneous restart of the other nodes.

## Cause

Only the log produced key routes, and no node persisted them. The members knew their own routes, and told nobody.

## Fix

A request that has tried every known member, or has waited 1.3 s, makes its node ask for the route (`FindRoutes`): the known members, and one
listed node per tick, or eight for a key that the directory lacks. A node answers if it holds a later route, or if the key has none. The answers are kept until the directory changes. It needs cluster version 4.

## Failed attempts

An independent test of the fix, by a model, found two gaps in its first form. The search asked for one key without a route, so a stalled range starved the others. And
it asked only the known members of a listed range, which may be down with the log. The tests are `stalled_range_does_not_hide_the_route_of_another` and
`unrecorded_move_is_found_while_the_former_members_are_down`. A second such test filled the 16 searched keys with those of one stalled range. Now one key stands for each gap between
the known routes, and the test is `many_keys_of_a_stalled_range_do_not_hide_a_distant_route`. It also measured 15.5 MB/s of answers with
keys of 4 KB, so an answer now ends after 4 KiB, which `answer_has_a_route_and_at_most_9_kib_for_any_key_size` checks. The four scripts of those tests
pass on the fixed build, in two runs each, and the answers now take 0.43 MB/s.

Two further such tests showed that stalled ranges still took the search's turns: a healthy range below a busy stalled one stayed unrouted, and with 600 stalled ranges about 3 routes were found per second.
The search depended on the keys of requests. Now an answer with a new route is followed by a query for the next ones, so one search finds all routes of the answering node. The test is
`one_search_finds_all_routes_of_the_answering_nodes`, which fails without that query. A lost message ends the sequence until another answer has a new route.

## Rejected

Persisting the routes with the checkpoint: it misses the routes since then, and the unrecorded ones.

## Test

`restarted_node_finds_another_copyset_without_the_configuration_log` and `move_that_the_configuration_log_has_not_recorded_is_found`. Both fail if the answers are ignored.

## Cost

At most 24 small messages per tick from a node with such requests. After a restart, the first request for each copyset takes 1.3 s and the search, which is up to 13 s with
1,000 nodes. Such a node stays not ready until it has a directory.

## Record

- Class: B
- State: Fixed
- Test: `stalled_range_does_not_hide_the_route_of_another`
- Cost of the fix: At most 24 small messages per tick from a node with such requests
- ID in the customer's list: FB12
