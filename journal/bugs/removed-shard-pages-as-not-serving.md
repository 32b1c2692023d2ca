# Removed shard pages as not serving

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

After `skein remove-shard`, the shipped rules page that the removed shard "has no leader; requests that need it are refused".

Promise (docs/operations.md, Alerts, and Growing and shrinking): each alert shows the condition that the manual gives for it.

No fault is needed. `skein status` says that the cluster is healthy, and SkeinShardNotServing, of severity page, fires 30 s after the removal. By the rule it lasts for a day. Its runbook says to start the shard's nodes, and the manual does not mention the false page. Whoever silences the alert by name is not told of a real outage.

Cause: the rule in deploy/alerts.yml takes the shards from `last_over_time(skein_replicas[1d])`, and no metric says that one has gone. By the same rule, the page for a shard that is really down ends after a day, though that is only a reading.

Fix, untried: let each node export the shards of its roster, and take the list from that.

CONTROL=1 moves the shard's slots away, but keeps the shard. It needs SKEIN_SOURCE and Prometheus: see user_`kit.py`.

## Test

`testing/known-bugs/removed-shard-pages-as-not-serving.py` is expected to fail.
