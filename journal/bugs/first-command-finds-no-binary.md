# The README's first command did not run

Status: fixed.

## How it showed

In a fresh clone, `cargo run --release -- demo` said that it "could not determine which binary to run".

## Cause

The workspace's default members have three binaries, as they had at 499dc03.

## Fix

`default-run` in `crates/cli/Cargo.toml`.

## Test

`check_default_binary` in `.ci/run`. The command itself was run once, outside the tests.

## Cost

None.

## Attempts that failed

None.

## Review

In a fresh clone the command built and ran the demo to a clean audit, and left no file that Git sees. The documents' `cargo run` with `--example` and with `sim` work too. Without `default-run`, the error is back and the check fails.
A second package with a `default-run` brings the error back as well, and the check missed that. It now demands exactly one.
