"""Books a seat with redis-py, exactly once: python book.py ORDER UNIX_MS"""

import os
import sys
import time

import redis

db = redis.from_url(os.environ.get("SKEIN_URL", "redis://127.0.0.1:6379"))

# KEYS: the fare and the seat. ARGV: the wallet, which may be on any shard, and the order.
BOOK = """
    local fare = redis.call('GET', KEYS[1])
    redis.call('REQUIRE', KEYS[2], 'ABSENT')
    redis.call('REQUIRE', ARGV[1], 'GE', fare)
    redis.call('SET', KEYS[2], ARGV[2])
    redis.call('ADD', ARGV[1], -fare)
    return fare
"""


def book(order, sent, fare, seat, wallet):
    """`sent` is when the order was placed. It is saved with the order, and is the same in every attempt."""
    while True:
        block = db.pipeline()  # MULTI … EXEC
        block.execute_command("ONCE", order, "SENT", sent)
        block.eval(BOOK, 2, fare, seat, wallet, order)
        try:
            _, paid = block.execute()
            return f"booked for {int(paid)}"
        except (redis.exceptions.AuthenticationError, redis.exceptions.AuthorizationError):
            raise  # redis-py counts these among its connection errors.
        except (redis.ConnectionError, redis.TimeoutError):
            pass  # It may or may not have gone through. ONCE makes it safe to ask again.
        except redis.ResponseError as error:
            if str(error).startswith("DECLINED"):
                return "declined"
            if not str(error).startswith("REFUSED"):
                raise
        time.sleep(0.1)


print(book("{night-mail}:" + sys.argv[1], sys.argv[2], "fare:{night-mail}", "seat:{night-mail}:12", "wallet:{ann}"))
