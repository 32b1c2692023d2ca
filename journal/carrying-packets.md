# Which messages should cross between shards, and who should carry them?

Status: open.

At 157,000 bookings a second on 180 two-core servers, 0.3.0 misses its bound. Its leaders' machines handle 13,000 packets a second, and its followers' 2,000.

## The question for many machines

Over TCP, at that rate, which topology gives the lowest cross-shard p99: today's mesh of leaders, a star around the delegate, or followers that carry their leader's packets? And does Skein itself gain
if followers carry for every shard? One machine cannot say, because there a packet costs a few microseconds, and through these machines' tunnels about sixty. The smallest cluster that has the target's packets
for each machine, with links as sparse, is the target's own: 60 shards of three, and 24 generators.
