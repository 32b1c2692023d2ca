# Some releases of Redis and Valkey reject the `DUMP` of a stream with a word of 16,378 bytes

Status: open, and no payload can suit all releases. Found by a model while writing [the reader](../rdb-reader.md).

## How it showed

Redis 8.8 and Valkey 9.1 answer `Bad data format`. Redis 7.0 and 8.12 take it.

## Cause

That word makes a listpack entry of 16,383 bytes. Most releases want its size behind it as `00 ff ff`, and those two as `7f ff`.

## Fix

None. A stream can only be written as listpacks, and a string of that length has one encoding, so the size cannot be avoided. A reader of three bytes needs `ff` as the third, which a reader of two takes for the end of the listpack.
`DUMP` does not know who will read it, so Skein keeps the form that more releases take.

## Test

`a_stream_with_a_word_of_16378_bytes_suits_redis_8_8` in `skein-rdb` is expected to fail. It checks the bytes, and runs no such server.

## Cost

None.

## Attempts that failed

None was built.
