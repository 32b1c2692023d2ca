# A stalled server that `skein replace --cancel` cannot reach stays closed to clients

Status: open. A model testing replacements found it. It has no test.

## Cause

A server [closes its client ports](replaced-server-loses-popped-elements.md) when it is told that its place has been claimed. If its disk hangs, its log cannot tell it that the claim has been withdrawn, and only the command can.

It opens them once it applies the log again. Until then it is not ready anyway.
