"""The usual loop of a consumer group's worker, in redis-py. See ../stock_frameworks.py for the arguments and the output."""

import contextlib
import itertools
import os
import sys
import time
from collections.abc import Iterator

import redis

db = redis.from_url(os.environ["SKEIN_URL"], decode_responses=True)


@contextlib.contextmanager
def outlasting_faults() -> Iterator[None]:
    try:
        yield
    except redis.ConnectionError:
        time.sleep(0.1)
    except redis.ResponseError as error:
        assert "REFUSED" in str(error) or "BUSYGROUP" in str(error), error


def add(stream: str) -> None:
    for number in itertools.count():
        with outlasting_faults():
            db.xadd(stream, {"number": number})
            print("added", number, flush=True)
        time.sleep(0.01)


def work(stream: str) -> None:
    consumer = str(os.getpid())
    with outlasting_faults():
        db.xgroup_create(stream, "mail", "0", mkstream=True)
    while True:
        with outlasting_faults():
            jobs = db.xautoclaim(stream, "mail", consumer, min_idle_time=2_000)[1]
            for _, new in db.xreadgroup("mail", consumer, {stream: ">"}, count=10, block=1_000):
                jobs += new
            for job, fields in jobs:
                print("done", fields["number"], flush=True)
                db.xack(stream, "mail", job)


if __name__ == "__main__":
    {"add": add, "work": work}[sys.argv[1]](sys.argv[2])
