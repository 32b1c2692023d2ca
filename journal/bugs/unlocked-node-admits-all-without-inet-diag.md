# Without `CONFIG_INET_DIAG`, an unlocked node gave every local user all rights

Status: fixed. Found by a model reading the manual.

## How it showed

The node logged a warning and served everybody on its machine.

## Cause

The node asks the kernel who owns the other end of a connection. If a first try of that failed, it turned the check off.

## Fix

The node does not start then, and neither does a spare. The error names the ways on: lock the cluster, or allow all local users.

## Test

`an_unlocked_node_that_cannot_tell_users_apart_starts_only_if_all_are_allowed`, a cluster test whose preloaded library refuses the netlink socket.

## Cost

In sandboxes that lack this interface, `skein up` needs `--all-local-users`.
