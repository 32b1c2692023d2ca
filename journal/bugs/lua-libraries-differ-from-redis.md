# A copy of `cjson` shared its settings, and other differences from Redis

Status: fixed.

## How it showed

After `cjson.new().encode_number_precision(3)`, `cjson.encode` stored 123456 as `1.23e+05`. Four lesser differences were reported with it.
The comparison with Redis had drawn only plausible arguments, and had never used two copies at once.

## Fix

| Difference | Fix |
| --- | --- |
| Copies of `cjson` shared their settings | A copy's functions are closures that know its number |
| `[[` inside a long string or comment did not compile | Such brackets get `=` signs before they are compiled |
| `unpack`, `string.byte`, `struct.unpack` and `cmsgpack.unpack` stopped eleven values short of Lua's 8,000 | They reserve no spare slots at the limit |
| `struct`: `c0` refused a size in digits; NaN and numbers from 2^64 packed differently | They convert as C does on x86 |
| `cjson`: settings took extra arguments and `"null"`; `nan(1)` did not parse | As in Redis |
| `redis.error_reply` went on past a zero byte; some errors of `bit`, `struct` and `cmsgpack` had other words | As in Redis |

The nesting of brackets is switched on in a header of Lua, which the crate that builds it does not let us change. The other cure was to carry our own copy of Lua for one line.

## What still differs

- `math.random` over a range of 2^31 or more stays in range. Redis overflows.
- An error that quotes a byte above 127 is valid UTF-8, and a compiler's error may quote the wider brackets.
- `pcall` does not look for an error's `err` in its metatable, and is an error without arguments.

## Test

In `crates/lua/tests/lua/like_redis.rs`, against a real Redis 7.0. `awkward_arguments_get_the_same_results` calls about a hundred functions with every pair of 89 values, and with 2,000 longer lists.
`brackets_quotes_and_comments_are_read_alike` compiles 13,122 sources.
