# Nobody could reach a node whose name has only IPv6 addresses

Status: fixed.

## How it showed

The node started, and refused every connection by its name. The same deployment worked if the name led to IPv4.

## Cause

A node with a name in its address listened on `0.0.0.0`, and one called `localhost` on `127.0.0.1`.

## Fix

A name now means one socket on `[::]` that takes both versions, whatever `net.ipv6.bindv6only` says. On a kernel without IPv6 it means `0.0.0.0`. `localhost` means `::1` if it leads only there.
A node with an IPv4 address still takes no IPv6, so a firewall that covers only IPv4 still covers it.

## Test

`names_that_lead_only_to_ipv6_work` and `names_that_lead_to_ipv4_work_whether_or_not_the_kernel_has_ipv6`, in `crates/cli/tests/cluster/surroundings.rs`, use all four ports of two shards.

## Cost

A node with a name can now be reached over IPv6, so its firewall must cover that.

## Attempts that failed

None was built. Listening by what the name leads to would make the ports wait for a name server, and a name may lead elsewhere for clients, or later.
