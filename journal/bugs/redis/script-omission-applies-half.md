# A script stopped at an omitted library function, and its earlier writes stayed

Found by an independent test of the clients, by a model.

`redis.set_repl`, `table.foreach` and other members were nil. Their call was an ordinary error, which keeps the earlier writes, although
Redis runs the script to its end. So were `pairs(math)`, `getmetatable('').__index` and an `unpack` of 7,901 to 7,997 values.

Each library now has every name that it has in Redis. A function works as it does there, or ends the script without effect. The test takes
the names from the real server. `pairs`, `next`, `rawget`, `rawset` and `getmetatable` each cost one more Lua call.

## Record

- Class: A
- State: Fixed
- Test: `test_every_name_of_redis_exists_or_is_refused`, `test_special_cases_are_equal_or_refused`
