# The status said Healthy while an expired authority locked clients out

Status: fixed.

## How it showed

With an expired `ca.pem`, no client on OpenSSL could connect. `skein status` said Healthy, `skein issue-cert` succeeded and cured nothing, and no command renewed the file.

## Cause

rustls takes an authority as a name and a key, and ignores its dates. Nothing else read any certificate's end, so a node's own also expired without warning. All of them end on the same day, 20 years after `skein init`.

## Fix

Every copy is now watched by whoever holds it, from 90 days before its end. A node warns of its own certificate and its `ca.pem`, in its log, the status and the dashboard, and has a metric with an alert.
`skein status` warns of the copy in its credentials, and `skein issue-cert` of the one in its folder. They do not refuse, since an operator needs them most at that time.

`skein issue-cert --all` renews everything. The authority keeps its key and name, so old and new files work together, and nodes and clients can get theirs in any order.

## Test

`crates/cli/tests/cluster/locked/expiry.rs` lets OpenSSL refuse an expired authority, and accept every node during a renewal.

## Cost

The dependency `x509-parser`.

## Attempts that failed

None.
