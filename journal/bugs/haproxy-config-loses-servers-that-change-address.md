# HAProxy config loses servers that change address

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

The shipped HAProxy config never finds a server again once it has a new IP address. After all have had one, no client gets through.

Promises (docs/deploying.md): "A server may change its IP address, as long as it keeps its name." On Kubernetes, clients need "a pod's name, or a proxy", which links to this config. Every pod gets a new address when `install` evicts it, so one upgrade ends all service behind that proxy.

Three nodes restart on new addresses, one at a time. They find each other, and `skein status` says "Healthy". HAProxy has all three down.

Cause: HAProxy resolves a name only as it starts, unless the server has `resolvers`. deploy/haproxy.cfg has none. It also has no `init-addr` with `none`, so by HAProxy's manual it would not start while one pod's name is missing.

Fix: add `resolvers dns` with `parse-resolv-conf`, and `resolvers dns init-addr last,libc,none` to `default-server`. FIXED=1 tries that.

CONTROL=1 restarts the nodes on their old addresses. It needs haproxy, SKEIN_SOURCE (see user_`kit.py`), and the right to make namespaces, in which it runs its own name server.

## Test

`testing/known-bugs/haproxy-config-loses-servers-that-change-address.py` is expected to fail.
