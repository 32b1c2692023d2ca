# A well-formed but huge command resets the connection

Status: fixed.

## How it showed

An `RPUSH` of 1.1 million elements, or a value of over 512 MiB, was called a protocol error. The client, which was still writing, saw only a reset.

## Cause

The reader took such lengths for broken framing, although skipping a request takes no memory.

## Fix

Up to 2^31 - 1 words, and words of up to a terabyte, are skipped, and get the error that names the limit.

## Test

`crates/commands/tests/session/bounds.rs`: `a_request_of_any_size_gets_an_error_and_the_connection_goes_on`. Case `h` of the transcript `malformed` now has a larger number.

## Cost

None.

## Attempts that failed

None.

## Review

By reading: skipping keeps no words, and the longest header that is allowed fits its 16 bytes and cannot overflow. The changed case of `malformed` still tests a count beyond the limit.
