# What security still lacks, and why each takes a new feature

Status: current.

A review listed what [the manual](../docs/security.md#what-is-not-covered) leaves uncovered. I went through the list for plain bugs, which are those that the present design could avoid. It had three, all fixed:

- [Subscriptions outlived their user.](bugs/subscriptions-outlive-their-user.md)
- [Some denied commands were not audited.](bugs/denied-admin-commands-are-not-audited.md)
- A stranger's failed logins could crowd a user's denied command out of the audit trail, since both shared 20 lines a second. Only requests without a login are limited now.

The rest is judged from the code, and I built none of it.

| Limit | Why no fix will do | The feature |
| --- | --- | --- |
| One user can take all CPU, disk or admission. | Parts do not carry their user, and no store knows whose a key is. No default could suit both a sale and a small tenant. | Quotas, with settings and with counts at the shards |
| Strangers can burn CPU in handshakes. | A limit by address would hit all clients behind one proxy, and the PROXY header can be forged. | A list of trusted proxies, and limits by address |
| One node's key can read and corrupt all data, and retire other nodes. | Every node is a delegate for every shard, so it must be able to send any transaction. Its votes are believed too. | Requests that clients sign, and a Byzantine protocol |
| Nodes ignore a certificate's expiry. | That is on purpose. Otherwise one wrong clock, or one missed renewal, would stop a shard. | Automatic renewal |
| A removed user or revoked key works on a server that has missed the copy or the reload. | Each node reads only its own files, and no version says which copy is newer. | Users and revocations in the shards' logs |
| One unfit file keeps all former files in force. | The files refer to each other, so half a change could lock out the node's peers. `skein status` reports it. | The same |
| Clients without a CRL trust a replaced certificate for 20 years. | Shorter lives need somebody who renews them, or clients are locked out. | Automatic renewal |
| The healer needs the authority's key. | It must certify servers that do not exist yet. | A signer that is limited to the spares' hosts |
| Disks and backups are not encrypted. | That needs keys which are kept elsewhere, their rotation, and new formats. | Encryption at rest |
| `skein user` is not audited. | It edits a folder, and need not reach any node. | Users in the shards' logs |
| Audit lines are dropped if the log blocks. | To wait would let a stuck log reader stop the node. | A trail that is stored as data |
| The role `monitor` sees some keys' names. | `skein hot`, the list of stuck transactions and `SLOWLOG` exist to name keys, and run under that role. A monitor with `--keys` gets no names. | None is needed |
| A restricted feed shows when others write, and to which shards. | A reader proves that no shard was rolled back by finding every part of each transaction, also the empty ones. And each frame names its place in the log, which moves with every write. | A feed that nodes merge, with opaque cursors |
| A restricted user sees totals: memory, the store's size, the rate of commands, and how long its own requests take. | Shared machines show those in any case. | Isolation of tenants |
