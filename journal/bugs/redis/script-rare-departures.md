# Four rare cases gave a script another effect than in Redis

Found by an independent comparison with Redis 8.8.0, by a model.

| Case | Cause | Fix |
|---|---|---|
| An option with a NUL suffix was an ordinary error, so the other writes committed | Redis compares options as C strings | The commands that write do too |
| `pcall()` raised an ordinary error | Redis's result is undefined | The script ends without effect |
| An error of `redis.pcall` lacked the field `ignore_error_stats_update` | It was omitted | It is there |
| 250 nested `gsub` callbacks succeeded | The replacement of `gsub` used no C stack | Each callback takes a level, and the overflow ends the script without effect |

Two differences in error texts remain: `INCREX` with an invalid and then a repeated `BYINT`, and U+FFFD in an error that is not UTF-8.

## Record

- Class: A
- State: Fixed
- Test: `test_special_cases_are_equal_or_refused`
