"""Books a seat with redis-py, exactly once: python book.py ORDER"""

import os
import sys
import time

import redis

db = redis.from_url(os.environ.get("SKEIN_URL", "redis://127.0.0.1:6379"))


def book(order, seat, wallet, fare):
    while True:
        block = db.pipeline()  # MULTI … EXEC
        block.execute_command("ONCE", order)
        block.execute_command("REQUIRE", seat, "ABSENT")
        block.execute_command("REQUIRE", wallet, "GE", fare)
        block.set(seat, order)
        block.execute_command("ADD", wallet, -fare)
        try:
            block.execute()
            return "booked"
        except (redis.exceptions.AuthenticationError, redis.exceptions.AuthorizationError):
            raise  # redis-py counts these among its connection errors.
        except (redis.ConnectionError, redis.TimeoutError, redis.exceptions.TryAgainError):
            time.sleep(0.1)  # It may or may not have gone through. ONCE makes it safe to ask again.
        except redis.ResponseError as error:
            if str(error).startswith("DECLINED"):
                return "declined"
            raise


print(book("{night-mail}:" + sys.argv[1], "seat:{night-mail}:12", "wallet:{ann}", 120))
