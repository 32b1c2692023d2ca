"""redis-py in cluster mode goes straight to each shard's leader, but keeps a transaction to one {tag}.

Charges three riders, each exactly once: python cluster.py ORDER UNIX_MS
"""

import os
import sys
import time

import redis
from redis.exceptions import AuthenticationError, AuthorizationError, ClusterError, RedisClusterException

db = redis.RedisCluster.from_url(os.environ.get("SKEIN_URL", "redis://127.0.0.1:6379"))


def charge(rider, order, sent):
    while True:
        try:
            with db.pipeline(transaction=True) as block:
                block.execute_command("ONCE", f"{{{rider}}}:{order}", "SENT", sent)
                return block.decrby(f"wallet:{{{rider}}}", 10).incrby(f"points:{{{rider}}}", 1).execute()[1]
        except (AuthenticationError, AuthorizationError):
            raise  # redis-py counts these among its connection errors.
        except (redis.ConnectionError, redis.TimeoutError, ClusterError, RedisClusterException):
            pass  # It may or may not have gone through. ONCE makes it safe to ask again.
        except redis.ResponseError as error:
            if not str(error).startswith("REFUSED"):
                raise
        time.sleep(0.1)


for rider in ["ann", "bob", "eve"]:
    print(rider, charge(rider, *sys.argv[1:]))
