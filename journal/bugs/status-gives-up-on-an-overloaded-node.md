# `skein status --connect` gives up on an overloaded node

Status: open.

## How it showed

In [the check of the promises](../promise-check.md), on a busy machine. Clients flooded one node and kept reconnecting. Of 273 runs of `skein status --connect` at that node, six ended with "no answer … check that the node runs, or try another".
`INFO` on a new connection always got its answer, within 2.1 s, and `skein status --dir` always worked.

## Cause

The command asks the client port for the HTTP address, and waits for about half a second. An overloaded node can keep a new connection waiting for longer, and [now does so on purpose](reconnecting-clients-never-get-an-answer.md).
Before that change five runs of 121 failed.

## Fix

None. Use `--dir`, or name another node.

## Test

`testing/known-bugs/status-gives-up-on-an-overloaded-node.py` is expected to fail. A proxy stands in for the overload, and holds the connection for a second.

## Cost

None.

## Attempts that failed

None was made. A longer wait for that first answer would do, but would report a hung node later.
