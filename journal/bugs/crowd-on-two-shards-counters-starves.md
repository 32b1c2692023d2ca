# A crowd that reads counters on two shards starves

Status: open. [A recorded check](../fixing-0.4.0.md#the-recorded-check) found it. 0.4.0 has it too.

The sale reads a hot counter on each of two shards, debits a wallet that has a TTL, and sets a field with a TTL. After a round of faults, the buyers went on resending under their tokens. In the next minute 4 of over 5,000 requests were answered. Every shard was healthy, and `skein stuck` showed no transaction older than a second.

With 120 buyers and no fault, on a busy machine, 0.4.0 made 41 and 51 sales in 20 s. The fixed build made 41 and 55. Each refused over 4,000.

The cause is not traced, and no fix was tried. [Sales on several trains](sale-of-several-trains-collapses.md) may collapse for the same reason.

`testing/known-bugs/crowd-on-two-shards-counters-starves.py` is expected to fail.
