"""redis-py in cluster mode goes straight to each shard's leader, but keeps a transaction to one {tag}."""

import os

import redis

db = redis.RedisCluster.from_url(os.environ.get("SKEIN_URL", "redis://127.0.0.1:6379"))
for rider in ["ann", "bob", "eve"]:
    with db.pipeline(transaction=True) as block:
        block.decrby(f"wallet:{{{rider}}}", 10).incrby(f"points:{{{rider}}}", 1).execute()
    print(rider, db.get(f"wallet:{{{rider}}}").decode())
