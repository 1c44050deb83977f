# Commands behind a refused `SELECT` overwrote database 0

Found by an independent test of the clients, by a model.

## How it showed

ioredis with the URL `redis://HOST:PORT/1` only logs the error of its `SELECT`. Its writes then replaced the keys of database 0.

## Cause

The refusal left no state on the connection.

## Fix

After `SELECT` of 1 to 15, every command on keys is refused until `SELECT 0`. Other numbers behave as on a Redis with its default of 16 databases, which refuses them and
stays where it was. Refusing the commands behind those numbers too was tried, and undone: the comparison with Redis, `test_replies_are_equal`, then fails.

## Test

`commands_behind_a_refused_select_do_not_use_database_0`. The test of the unsupported commands now sends `SELECT 0` after its `SELECT 1`.

## Cost

A program that ignored the error and used database 0 must correct its URL.

## Record

- Class: A
- State: Fixed
- Test: `test_replies_are_equal`
- Cost of the fix: A program that ignored the error and used database 0 must correct its URL
