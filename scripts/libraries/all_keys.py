"""Takes a pattern. Prints a line for redis-py's cluster client and one for its ordinary client, each with DBSIZE, the
number of keys in a scan, the number of different ones among those, and the number from KEYS."""

import os
import sys

import redis

url, pattern = os.environ["SKEIN_URL"], sys.argv[1]
everywhere = {"target_nodes": redis.RedisCluster.PRIMARIES}
for db, options in [(redis.RedisCluster.from_url(url), everywhere), (redis.from_url(url), {})]:
    scanned = list(db.scan_iter(pattern))
    print(db.dbsize(**options), len(scanned), len(set(scanned)), len(db.keys(pattern, **options)))
