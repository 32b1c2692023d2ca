# Clients trusted a replaced certificate for 20 years

Status: fixed. The manual listed it, and a model reproduced it.

## How it showed

A server with the key of a replaced node, or with one from before `skein issue-cert`, passed the handshake of Skein's client and tools. They would then send it their password.

## Cause

Revocations went only to nodes. Credentials held nothing but the authority's certificate.

## Fix

When a server's successor has taken over, its shard is removed, or its key is issued anew, the folder's credentials get the revocation. The client checks it before it sends a password.
The list follows the certificate inside the field `ca`, since earlier releases refuse a file with another field, and readers of PEM pass over other text.

For other clients the folder has `crl.pem`. A CRL lists serial numbers, so it lacks a certificate whose file was no longer in the folder. OpenSSL accepts it only from an authority that may sign CRLs, which an older one may after `skein issue-cert --all`.

A model testing the first fix found two gaps. While the authority changed, `crl.pem` and `browser-ca.pem` lost the old authority too early; they now keep it for as long as `ca.pem` does. And spares' keys were never revoked; `--all` followed by
`--retire-old` now does that. [Replacing a server that began as a spare](spares-key-outlives-its-server.md) does too.

The first fix also revoked a server as soon as the folder named its successor. Another model showed that `unsafe-recover` then refused it, when it came back with its shard's last copy.

Replaced servers are kept out of the nodes' `revoked.txt`. A learner still needs its predecessor after the folder has promoted it, and an old server must be able to hear that it has been replaced.

A client cannot learn this from the cluster, because the first server that it meets may be the false one. So it is protected only once it has its new file.
Short lifetimes would bound that, but would lock out every client of a cluster whose operator misses a renewal.

## Test

`locked::dead_keys::clients_refuse_the_keys_that_have_been_replaced`.

## Cost

After `skein issue-cert NODE`, the folder's tools show that node as down until it has its new key, and say why.
