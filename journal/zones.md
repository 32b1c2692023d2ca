# Zones in the config

Status: current.

**Problem.** `skein init` spread each shard over zones, and then forgot them. `skein replace` could refuse a peer's host, but not its zone. So replacements could put a shard's majority in one zone, and nothing would say so.

Each node's entry now has an optional `zone`. Nodes pass successors' entries on, so `status --connect` sees a new zone without a restart. Names are kept in lower case, since `East` and `east` had passed for two zones.

| When `replace` gets no `--zone` | Verdict |
| --- | --- |
| Assume the old server's | It breaks no script. But a wrong guess makes the config vouch for the very layout that it should expose. |
| Leave it unknown | A year of replacements would forget the zones again. |
| **Refuse, if the old server has one and the config does not know the host** | Chosen. Configs without zones behave as before. |

A successor may stay in its predecessor's zone even if that has the majority, or a cluster in one zone would need `--force` for every replacement, which also skips the checks that protect data.
A peer's learner counts, or two replacements that are each safe could overlap.

A cluster whose hosts all name one zone gets the warning for good, as one line. Leaving the zones out ends it.

The warning comes from the command. The dashboard and the metrics do not have it.
