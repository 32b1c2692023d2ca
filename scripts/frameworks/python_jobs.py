"""Celery and RQ. See ../stock_frameworks.py for the arguments and the output."""

import itertools
import os
import sys
import time

import celery  # type: ignore[import-untyped]
import redis
import rq

URL = os.environ["SKEIN_URL"]
app = celery.Celery(broker=URL, backend=URL)


def mail(number: int) -> int:
    os.write(1, f"done {number}\n".encode())
    return number


task = app.task(mail, name="mail")


def add_for_ever(framework: str, name: str) -> None:
    queue = rq.Queue(name, connection=redis.from_url(URL, socket_timeout=120))
    for number in itertools.count():
        # Its result comes by pub/sub in Celery, and by a stream in RQ.
        if framework == "celery":
            promise = task.apply_async([number], queue=name)
            assert number > 0 or promise.get(timeout=120) == 0
        else:
            job = queue.enqueue(os.write, 1, f"done {number}\n".encode())
            assert number > 0 or job.latest_result(timeout=120)
        print("added", number, flush=True)
        time.sleep(0.05)


if __name__ == "__main__":
    add_for_ever(*sys.argv[1:])
