# A node with a private address served on its public one too

Status: fixed. Found by a model testing the manual's exceptions on real nodes.

## How it showed

A node that was configured with 10.0.0.5 accepted connections at its machine's public address, on all four ports. With `--insecure`, a stranger could write there.

## Cause

Every address but a loopback one was bound as the wildcard, so that names and NAT would work.

## Fix

A literal address is bound as it is. Only if the kernel says that the machine lacks it does the node take the wildcard, and log that. Names keep the wildcard, since one may resolve otherwise here than at the clients.

## Test

`a_node_listens_only_at_its_address_if_its_machine_has_that`, a cluster test in a network namespace.

## Cost

A program on the same machine can no longer reach such a node at `localhost`. An address that appears only after the node has started counts as lacking, so the systemd units wait for the network. A machine behind NAT must not set `ip_nonlocal_bind`, which makes every address seem its own.
