# A browser that followed the manual trusted the cluster's authority for every site

Status: fixed. The manual listed it, and a model reproduced it.

## How it showed

The manual had browsers import `ca.pem` for the dashboard. A certificate for any other name, signed with `authority.key`, then verified.

## Cause

The authority's certificate has no name constraints.

## Fix

The folder has a second certificate of the same key, `browser-ca.pem`. It vouches only for servers on the cluster's hosts and below their names, and is written again when the servers change.
Limiting `ca.pem` itself would have locked all clients out of each new host until they had a new file, also when the healer adds one unattended.

## Test

`locked::dead_keys::the_authority_for_browsers_vouches_for_no_other_site`, with OpenSSL. No browser was tried.

## Cost

A browser needs the file again before it opens the dashboard of a new host.
