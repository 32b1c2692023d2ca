# A web page could administer an unlocked cluster on its visitor's machine

Status: fixed.

## How it showed

A site can have its name resolved to 127.0.0.1 after its page has loaded (DNS rebinding). The requests that a browser sends for such a page were
served as an admin's: they read the names of keys, cut nodes off, and could start an unsafe recovery.

## Cause

The check for cross-site requests compared `Origin` with `Host`, and both name the page's site. Nothing checked that `Host` names this machine.

## Fix

A node that runs with neither `--keys` nor `--insecure` refuses every HTTP request, `GET` too, whose `Host` is neither `localhost` nor an IP address. A request
without `Host` passes, since browsers always send one and load balancers' checks may not. Locked and `--insecure` nodes are still reached by any name.

## Test

`an_unlocked_node_refuses_a_web_page_whose_name_resolves_to_loopback`, in the cluster tests' `access.rs`. Without the fix, the page gets 200.

## Cost

An unlocked node can no longer be reached over HTTP by an alias from `/etc/hosts`, or through a proxy that passes on its own name.

## Attempts that failed

None.

## Review

A further reading of the change found no way around it, and the first case held again.
