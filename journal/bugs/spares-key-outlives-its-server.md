# A server that began as a spare kept a valid spare's key

Status: fixed. A model testing revocations found it.

## How it showed

After such a server had been replaced, clients and tools still accepted its spare's certificate for its host. If the host was still in the list of spares, whoever had that key could wait as a spare again, and a healer would have sent it a node's key.

## Cause

Revocations named nodes' identities, and a spare has none.

## Fix

A line of the revocations can now name the spares of one host. One is added when a successor on that host leaves the config or gets a new key, and by `skein issue-cert --spare`.

It covers the keys from before the server's own certificate. A later one stays, since an operator may have installed the dead host anew, and listed it as a spare, before its nodes were replaced.

Revoking the key when the spare is assigned was rejected, because the other spares of its host share it. Like a replaced node's key, it can still fetch `cluster.toml` from a peer port. That has no secrets.

## Test

`locked::dead_keys::the_key_with_which_a_server_has_waited_as_a_spare_ends_with_its_own`.

## Cost

Spares that still wait on the host of such a server need a new key, and the healer reports them as not ready until then.
