# Who gets in

Status: current.

## The problem

Three ports lead to the data. Clients must be stock Redis libraries, the operator should not have to know X.509, and
a mistake must end in a refusal to start, not in an open door.

## Decisions

**Passwords for users, certificates for nodes.** Every Redis library takes `rediss://user:password@host`, while each
has its own way with client certificates. Browsers and Prometheus take the same password as Basic authentication.

**Secrets are not in the config.** The obvious design has `[[users]]` in `cluster.toml`, and a filter on `/config`. But
the config is served, compared, gossiped and printed, and each of those would need the filter. A folder of keys that
the `Config` type knows nothing of cannot leak that way.

**Generated passwords and a fast hash.** `AUTH` runs on the door's thread, before anything is known of the caller. A
slow hash would let a stranger stall every client, or else need a pool and a queue. Slow hashes protect weak
passwords; with 256 random bits there are none. The price is that nobody can choose a password.

**Rights follow from what is declared already**: a command's row in the table, and an HTTP request's method. Hashes,
expiry, `SCAN` and the dashboard were written at the same time as this, and were guarded without anyone doing so.

**A certificate names a seat.** Were it enough to be signed by the cluster's authority, one stolen key could speak as
all replicas of a shard. The first version named the shard and the position. Then servers became replaceable, which
opened two holes: the old key could claim to be its own successor, and a replaced server was still believed when it
brought news of *other* replacements, with which it could retire every node. Now the name includes the generation,
and a replaced server's news is ignored. So replacing a server is also how its key is revoked, and there is no list.

**Users are read at the start only.** (They are [now reloaded](reloading.md).) A rolling restart is needed anyway to end a removed user's connections, and it
is an operation that is tested, which a reload would be one more of.

## Strangers

A limit on connections that refuses newcomers lets idle strangers shut the port. So the oldest stranger goes instead,
but not within a grace period, or a rush of honest clients would push one another out. The grace sets how fast the
kernel's queue moves behind a crowd. An honest client that came after 4,000 silent connections waited 3.0 s for its
first commit with a grace of 1 s, and 0.7 s with 250 ms, which we kept; it is 0.05 s otherwise. (A shared, busy machine.)

A session's limits bound one connection, and 10,000 of them could still hold hundreds of gigabytes. Two ways to cap
the sum were considered. Pausing all reads can deadlock, when the memory is held by requests that are half received.
Closing whoever holds the most always makes room, and to the client is only a lost connection. While adding this we
found that an open `MULTI` block and watched keys, up to 8 MiB each, were not counted as buffered at all.

## What stays open on purpose

A model went through the manual's warnings, and asked of each whether it lets somebody in, or leaks data, under default settings.

| Warning | Decision |
| --- | --- |
| A locked node listens on every interface | It lets nobody in: a stranger gets a TLS handshake, and the status codes of three probes. Binding the configured address would break NAT, and health checks over loopback. |
| `skein up` trusts every local user | It did let them in, and [no longer does](bugs/any-local-user-gets-in.md). The first decision was to leave it, since a check keeps out a local HAProxy, Prometheus or container too. |
| `monitor` sees some keys' names | That takes its password, and finding a hot or stuck key is what the role is for. |
| Data and backups are not encrypted | Their files are their owner's alone. |
| Strangers can use the processor | They learn nothing by it. |
