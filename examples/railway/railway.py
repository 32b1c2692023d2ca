"""A railway's bookings on Skein, with an unmodified redis-py.

    fare:{TRAIN}        string      the price of a seat
    free:{TRAIN}        set         the seats that are for sale
    seats:{TRAIN}       hash        for each sold seat, its ticket
    waiting:{TRAIN}     list        the riders who wait for a seat, in order
    waiters:{TRAIN}     set         the same riders, so that nobody waits twice
    wallet:{RIDER}      string      the rider's money
    bookings:{RIDER}    sorted set  the rider's tickets. All scores are 0, so they sort by text, which begins with the time

A train's keys share a shard, and so do a rider's. Each change is one script, and so one transaction over both.

A sale reads only the train's keys, and writes the same on the rider's shard however often it is run. So it stays fast on a popular
train. A ticket with the script's TIME in it would not: each run would write another, and the sales would wait in line.
"""

import re
import time
import uuid

import redis

# KEYS: the train's keys, in the order above. A ticket is `SENT ORDER TRAIN SEAT FARE RIDER`.
PRELUDE = """
    local fare_key, free, seats, waiting, waiters = unpack(KEYS)
    local train, order, sent, rider, seat = unpack(ARGV)
    local function wallet(rider) return 'wallet:{' .. rider .. '}' end
    local function bookings(rider) return 'bookings:{' .. rider .. '}' end
    -- An error that is raised aborts the transaction, so OUTCOME says ABORTED. One that is returned would commit.
    local function decline(reason) error(redis.error_reply('DECLINED ' .. reason)) end
    local function sell(seat, rider, fare)
        local ticket = table.concat({sent, order, train, seat, fare, rider}, ' ')
        redis.call('REQUIRE', wallet(rider), 'GE', fare, 'ELSE', 'no-funds')
        redis.call('ADD', wallet(rider), -fare)
        redis.call('HSET', seats, seat, ticket)
        redis.call('ZADD', bookings(rider), 0, ticket)
        return ticket
    end
"""
BOOK = """
    redis.call('REQUIRE', waiting, 'ABSENT', 'ELSE', 'others-are-waiting')
    if redis.call('SREM', free, seat) == 0 then decline('seat-not-free') end
    return sell(seat, rider, redis.call('GET', fare_key))
"""
CANCEL = """
    local ticket = redis.call('HGET', seats, seat) or ''
    local fare, holder = ticket:match('(%d+) (%S+)$')
    if holder ~= rider then decline('seat-not-yours') end
    redis.call('HDEL', seats, seat)
    redis.call('SADD', free, seat)
    redis.call('ZREM', bookings(rider), ticket)
    redis.call('ADD', wallet(rider), fare)
    return ticket
"""
JOIN = """
    if redis.call('SADD', waiters, rider) == 0 then decline('already-waiting') end
    return redis.call('RPUSH', waiting, rider)
"""
# Returns whether it has taken a rider off the list. One who cannot pay loses the place.
SERVE = """
    local seat = redis.call('SRANDMEMBER', free)
    local rider = seat and redis.call('LPOP', waiting)
    if not rider then return 0 end
    redis.call('SREM', waiters, rider)
    local fare = redis.call('GET', fare_key)
    if tonumber(redis.call('GET', wallet(rider)) or 0) >= tonumber(fare) then
        redis.call('SREM', free, seat)
        sell(seat, rider, fare)
    end
    return 1
"""


class Declined(Exception):
    """The request was not allowed, and has changed nothing. Its text names the reason, such as `no-funds`."""


def reason_of(error):
    """The name in `DECLINED 1 no-funds ...` from REQUIRE, or in `... DECLINED seat-not-free ...` from a script's own error."""
    found = re.search(r"DECLINED (?:\d+ )?(\S+)", str(error))
    return found and found[1]


def until_answered(request):
    """Repeats a request that is safe to repeat: a read, or a block with a token."""
    while True:
        try:
            return request()
        except (redis.exceptions.AuthenticationError, redis.exceptions.AuthorizationError):
            raise  # redis-py counts these among its connection errors.
        except (redis.ConnectionError, redis.TimeoutError):
            pass
        except redis.ResponseError as error:
            if not str(error).startswith("REFUSED"):
                raise
        time.sleep(0.05)


def parse(ticket):
    sent, order, train, seat, fare, rider = ticket.split()
    return {"train": train, "seat": int(seat), "fare": int(fare), "rider": rider, "order": order, "sent": int(sent)}


class Railway:
    """Each change takes an `order`, an id of the caller's choice, and `sent`, the Unix time in milliseconds at which
    the caller placed it. Repeating both gives the first answer again.
    """

    def __init__(self, url):
        self.db = redis.from_url(url, decode_responses=True)

    def add_train(self, train, seats, fare, order, sent):
        self._once(train, order, sent, ["REQUIRE", f"fare:{{{train}}}", "ABSENT", "ELSE", "train-exists"],
                   ["SET", f"fare:{{{train}}}", fare], ["SADD", f"free:{{{train}}}", *range(1, seats + 1)])

    def top_up(self, rider, amount, order, sent):
        return self._once(rider, order, sent, ["INCRBY", f"wallet:{{{rider}}}", amount])

    def book(self, train, seat, rider, order, sent):
        return parse(self._once(train, order, sent, self._script(BOOK, train, order, sent, rider, seat)))

    def cancel(self, train, seat, rider, order, sent):
        ticket = self._once(train, order, sent, self._script(CANCEL, train, order, sent, rider, seat))
        self.serve_waiting_list(train)
        return parse(ticket)

    def join_waiting_list(self, train, rider, order, sent):
        """Returns the rider's place, from 1."""
        place = self._once(train, order, sent, self._script(JOIN, train, order, sent, rider))
        self.serve_waiting_list(train)
        return place

    def serve_waiting_list(self, train):
        """Sells free seats to those who wait. Anybody may do this at any time, so it needs no token."""

        def serve_one():
            return self.db.execute_command(*self._script(SERVE, train, uuid.uuid4().hex, time.time_ns() // 10**6))

        while until_answered(serve_one):
            pass

    def settle_booking(self, train, order, sent):
        """Returns a booking's ticket, or raises Declined. One that has not arrived yet is called off.

        Unlike a resend, this needs neither the seat nor the rider, and works after a deploy has changed the script.
        """
        command = ["OUTCOME", f"{{{train}}}:{order}", "SENT", sent, "WITHREPLY"]
        outcome, reply = until_answered(lambda: self.db.execute_command(*command))
        if outcome == "ABORTED":
            raise Declined(reason_of(reply) or "called-off")
        return parse(reply[-1])

    def free_seats(self, train):
        return sorted(map(int, until_answered(lambda: self.db.smembers(f"free:{{{train}}}"))))

    def bookings(self, rider, after=None, count=20):
        """Returns a page of tickets, the newest first, and the `after` for the next page, or None.

        A page begins after a ticket and not at an offset, so it skips and repeats nothing if others are added meanwhile.
        """
        start, key = f"({after}" if after else "+", f"bookings:{{{rider}}}"
        tickets = until_answered(lambda: self.db.zrevrangebylex(key, start, "-", 0, count + 1))
        return [parse(ticket) for ticket in tickets[:count]], tickets[count - 1] if len(tickets) > count else None

    @staticmethod
    def _script(body, train, *arguments):
        keys = [f"{kind}:{{{train}}}" for kind in ["fare", "free", "seats", "waiting", "waiters"]]
        return ["EVAL", PRELUDE + body, len(keys), *keys, train, *arguments]

    def _once(self, tag, order, sent, *commands):
        """Runs the commands in one block, exactly once, and returns the last one's reply."""

        def send():
            block = self.db.pipeline()
            for command in [["ONCE", f"{{{tag}}}:{order}", "SENT", sent], *commands]:
                block.execute_command(*command)
            return block.execute()[-1]

        try:
            return until_answered(send)
        except redis.WatchError:
            raise Declined("called-off") from None  # EXEC's null: the order was settled before it arrived.
        except redis.ResponseError as error:
            raise Declined(reason) if (reason := reason_of(error)) else error from None
