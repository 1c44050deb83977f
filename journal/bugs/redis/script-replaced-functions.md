# `table.insert` with a fractional index lost an element

Found by an independent test of the clients, by a model.

`table.insert(list, #list / 2, 'new')` stored `a,b,c,c,d,e`. The sandbox replaces some C functions with Lua code, which did not truncate
integer arguments.

Generated calls then showed differences in nearly all replacements: unchecked types, a zero byte in a pattern, `find` without special
characters, a final `%` in a replacement, the results of `pcall`, the numbers after `randomseed`, and the helpers in `redis`. They now
convert arguments through shared functions, and raise errors where Redis does. [The design](../../script-compatibility.md) has the cost.

## Record

- Class: A
- State: Fixed
- Test: `test_replaced_function_is_equal`, `test_arbitrary_pattern_is_equal`
