"""Makes one payment without a token. See ../fault_checks.py for the arguments."""

import contextlib
import os
import sys
from urllib.parse import urlparse

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

mode, resends, wallet = sys.argv[1:]
url, options = urlparse(os.environ["SKEIN_URL"]), {"retry": Retry(NoBackoff(), 0)} if resends == "off" else {}
db = (redis.RedisCluster if mode == "cluster" else redis.Redis)(url.hostname, url.port, **options)
with contextlib.suppress(redis.RedisError):
    db.decrby(wallet, 120)
