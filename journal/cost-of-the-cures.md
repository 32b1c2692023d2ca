# What the root cures and the new crates cost the main job

Status: a record of measurements.

[Founders](founders.md), [stamps](stamps.md), [one moment](one-moment.md), the new `REQUIRE` and [the multicast crate](multicast-crate.md) were each measured alone, but on a machine with a load
of 50 or more. This compares all of them together, at bbb00fe7, with 4ed77cb2 on a quiet machine of 32 cores. The release builds took turns, four runs each, on fresh data. A sync took 0.8 ms.

```sh
scripts/measure --shards 8 --rate 60000 --duration 15s
scripts/measure --shards 8 --rate 60000 --duration 15s --client script
```

| Client | Build | CPU for a booking, µs | Median, ms | Cross-shard p99, ms |
| --- | --- | --- | --- | --- |
| `skein` | 4ed77cb2 | 209, 212, 209, 208 | 21.0 to 21.5 | 33, 34, 34, 32 |
| `skein` | bbb00fe7 | 216, 212, 210, 210 | 20.8 to 21.8 | 34, 34, 32, 33 |
| `script` | 4ed77cb2 | 238, 224, 220, 217 | 13.0 to 13.7 | 39, 38, 25, **128** |
| `script` | bbb00fe7 | 226, 224, 222, 221 | 13.1 to 13.5 | **70**, 25, 25, **57** |

Every run committed 57,513 a second, with a clean audit and no election. The median CPU rose by 1%, which lies within the old build's range. As a script the old build missed the 50 ms once and the
new one twice. Four runs cannot tell those apart, and the misses were not traced.

## Loose ends

- The disk format is still called 10, although operations were appended. So 4ed77cb2 panics on a folder that a newer build has written to, where it should refuse it. The newer build opens that folder
  again whole. A level that a node saves before it writes anything new would give a clean refusal.
- A pipeline of `PTTL`s takes a round for each change of shard. Each reply needs an instant of its own, in the pipeline's order, and only messages can order two shards' instants.
- A model review found that a read of keys with lifetimes on two shards is refused on an idle simulated cluster from 120 ms one way with a `PTTL`, and from 180 ms with two `GET`s. 4ed77cb2 has the same
  thresholds. It was not traced, and has no test yet.
