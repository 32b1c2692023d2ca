# A script was quadratic in strings that differ in a few bytes

Status: fixed.

## How it showed

A script changed 20,000 rows of JSON that differed only in a seat number, and got "ran for too long". With random text in each row it passed at once, as both do in Redis 7.

## Cause

Stock Lua 5.1 hashes at most 32 bytes of a string. Such rows shared one chain of its table of strings, and of any table that had them as keys.

## Fix

`crates/lua/src/vm/strings.rs` takes the place of Lua's `lstring.c` when the program is linked, and hashes every byte. Up to 128 bytes it uses Redis 7's function, and beyond that XXH3, since the former takes several cycles a byte.

## Test

`strings_that_differ_in_any_few_bytes_fit_the_budget`, in `crates/lua/tests/lua/contract.rs`. It also fails if a linker prefers the stock file.

## Cost

About 100 more lines of unsafe code, which rely on the layout of three structs of Lua 5.1.5. `pairs` visits keys of 32 bytes or more in another order than before.
The hash has no secret seed, since a run must be the same on every node. Strings that are chosen to collide still end at the limit on CPU time.

## Attempts that failed

None was built. A copy of Lua in this repository would be 17,000 lines of C for a change of one.
