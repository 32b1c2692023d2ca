# `skein up` gave every user of the machine all rights

Status: fixed. The manual listed it, and a model reproduced it.

## How it showed

The user `nobody` could run commands, fetch the config and use the HTTP routes of another user's cluster, although its data folders were private.

## Cause

Listening on loopback was the only check.

## Fix

A node without keys and without `--insecure` asks the kernel, by `sock_diag`, who owns the other end of each connection. On all ports it admits its own user and root. When it dials a peer it checks who listens, since anybody can take the port of a node that is down. `all_local_users` turns that off. Nodes leave it out of the config that they serve, since a model found that the tools of 0.2.0 reject it.

The trap is a caller who sends a command and closes at once. The kernel reports root as the owner of a socket in `TIME_WAIT`, and older kernels do so for any closed socket. Such a caller counts as unknown. The node tries out at its start which kind of kernel it has.

A password would have kept out plain `redis-cli`. `/proc/net/tcp` has the same facts, but lists all the machine's sockets for each question.

## Test

`access::an_unlocked_node_admits_other_users_only_if_asked_to` and `an_unlocked_node_tells_nothing_to_another_user_on_a_peers_port`.

## Cost

A few system calls for each new connection. A local HAProxy or Prometheus that runs as another user needs the setting. A client that closes its socket before the node has accepted it may be ignored.
On a kernel without `sock_diag` the node warns and admits everybody, so that `skein up` still starts there.
