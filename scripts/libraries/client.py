"""Uses redis-py's Lock or a strategy of `limits`. See ../stock_libraries.py for the arguments and the output."""

import argparse
import os
import random
import time

import limits
import redis

URL = os.environ["SKEIN_URL"]
TROUBLE = (redis.ConnectionError, redis.TimeoutError, redis.ResponseError, redis.exceptions.LockError)
db = redis.from_url(URL)
parser = argparse.ArgumentParser()
parser.add_argument("--strategy", default="fixed-window")
options, (program, key, *numbers) = parser.parse_known_args()
assert len(limits.strategies.STRATEGIES) == 3, "a new strategy needs an entry in stock_libraries.py"
limiter = limits.strategies.STRATEGIES[options.strategy](limits.storage.storage_from_string(URL))


def tolerate(error):
    if isinstance(error, redis.ResponseError) and not str(error).startswith("REFUSED"):
        raise error


def lock_alone(key):
    first, second = db.lock(key, timeout=600), db.lock(key, timeout=0.2)
    assert first.acquire(blocking=False) and not second.acquire(blocking=False)
    assert first.extend(600) and db.ttl(key) > 900
    assert first.reacquire() and 300 < db.ttl(key) <= 600
    first.release()
    assert second.acquire(blocking=False)
    assert first.acquire(blocking_timeout=60), "the lock did not expire"
    try:
        second.release()
        raise AssertionError("a lock that had expired released its successor")
    except redis.exceptions.LockNotOwnedError:
        assert first.owned()


def limiter_alone(key):
    hourly, brief = limits.RateLimitItemPerHour(2), limits.RateLimitItemPerSecond(1)
    assert [limiter.hit(hourly, key) for _ in range(3)] == [True, True, False]
    stats = limiter.get_window_stats(hourly, key)
    assert stats.remaining == 0 and 3000 < stats.reset_time - time.time() <= 3601
    limiter.clear(hourly, key)
    assert limiter.hit(hourly, key, cost=2)
    assert limiter.hit(brief, key)
    while not limiter.hit(brief, key):
        time.sleep(0.1)


def lock_contend(key, lease_ms):
    while True:
        lock, asked = db.lock(key, timeout=lease_ms / 1e3), time.monotonic_ns()
        try:
            if lock.acquire(blocking=False):
                got = time.monotonic_ns()
                time.sleep(0.3 if random.random() < 0.03 else 0.002)
                print("held", got, min(time.monotonic_ns(), asked + lease_ms * 10**6), flush=True)
                lock.release()
        except TROUBLE as error:
            tolerate(error)
            print("error 0", flush=True)
        time.sleep(random.random() / 100)


def limiter_contend(key, limit):
    window = 0
    while True:
        try:
            admitted = limiter.hit(limits.RateLimitItemPerHour(limit), f"{key}:{window}")
            print("admitted" if admitted else "denied", window, flush=True)
            window += not admitted
        except TROUBLE as error:
            tolerate(error)
            print("error", window, flush=True)
            time.sleep(0.01)


globals()[program](key, *map(int, numbers))
