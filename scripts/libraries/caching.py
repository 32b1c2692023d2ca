"""Goes through the calls of Flask-Caching, and asserts their results. Takes a prefix for its keys."""

import itertools
import os
import sys
import time

import flask
import flask_caching
import redis

url, prefix, calls = os.environ["SKEIN_URL"], sys.argv[1], itertools.count()
app, db = flask.Flask(__name__), redis.from_url(url)
cache = flask_caching.Cache(app, config={"CACHE_TYPE": "RedisCache", "CACHE_REDIS_URL": url, "CACHE_KEY_PREFIX": prefix})


@app.route("/timetable")
@cache.cached()
def timetable():
    return str(next(calls))


@cache.memoize()
def fare(train):
    return train, next(calls)


browser = app.test_client()
page = browser.get("/timetable").text
assert browser.get("/timetable").text == page
night_mail, express = fare("night-mail"), fare("express")
cache.delete_memoized(fare, "express")
assert fare("night-mail") == night_mail and fare("express") != express

assert cache.add("a", {"seat": 12}) and not cache.add("a", None) and cache.has("a")
cache.set_many({f"k{n}": n for n in range(300)})
assert cache.get_many("a", "k299", "missing") == [{"seat": 12}, 299, None]
assert cache.cache.inc("k7", 5) == 12 and cache.cache.dec("k7") == 11
cache.delete_many("k1", "k2")
cache.unlink("k3")
assert cache.get_dict("k1", "k3", "k4") == {"k1": None, "k3": None, "k4": 4}
cache.set("brief", 1, timeout=1)
while cache.has("brief"):
    time.sleep(0.1)

# This finds the keys of all shards with KEYS.
db.set("other" + prefix, "stays")
assert cache.clear() and list(db.scan_iter(prefix + "*")) == [] and db.get("other" + prefix) == b"stays"
assert browser.get("/timetable").text != page
