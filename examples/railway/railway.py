"""A railway's bookings on Skein, with an unmodified redis-py.

    fare:{TRAIN}        string      the price of a seat
    free:{TRAIN}        set         the seats that are for sale
    seats:{TRAIN}       hash        for each sold seat, its ticket
    waiting:{TRAIN}     list        the riders who wait for a seat, in order
    waiters:{TRAIN}     set         the same riders, so that nobody waits twice
    wallet:{RIDER}      string      the rider's money
    bookings:{RIDER}    sorted set  the rider's tickets. All scores are 0, so they sort by text, which begins with the time

A train's keys share a shard, and so do a rider's. Each change is one script, and so one transaction over both.
"""

import time

import redis

# KEYS: the train's keys, in the order above. A ticket is `TIME TRAIN SEAT FARE RIDER`.
PRELUDE = """
    local fare_key, free, seats, waiting, waiters = unpack(KEYS)
    local train = ARGV[1]
    local function wallet(rider) return 'wallet:{' .. rider .. '}' end
    local function bookings(rider) return 'bookings:{' .. rider .. '}' end
    -- An error that is raised aborts the transaction, so OUTCOME says ABORTED. One that is returned would commit.
    local function decline(reason) error(redis.error_reply('DECLINED ' .. reason)) end
    local function sell(seat, rider, fare)
        local now = redis.call('TIME')
        local ticket = string.format('%s%06d %s %s %s %s', now[1], now[2], train, seat, fare, rider)
        redis.call('REQUIRE', wallet(rider), 'GE', fare)
        redis.call('ADD', wallet(rider), -fare)
        redis.call('HSET', seats, seat, ticket)
        redis.call('ZADD', bookings(rider), 0, ticket)
        return ticket
    end
"""
BOOK = """
    local seat, rider = ARGV[2], ARGV[3]
    if redis.call('LLEN', waiting) > 0 then decline('others are waiting') end
    if redis.call('SREM', free, seat) == 0 then decline('the seat is not free') end
    return sell(seat, rider, redis.call('GET', fare_key))
"""
CANCEL = """
    local seat, rider = ARGV[2], ARGV[3]
    local ticket = redis.call('HGET', seats, seat) or ''
    local fare, holder = ticket:match('(%d+) (%S+)$')
    if holder ~= rider then decline('the seat is not yours') end
    redis.call('HDEL', seats, seat)
    redis.call('SADD', free, seat)
    redis.call('ZREM', bookings(rider), ticket)
    redis.call('ADD', wallet(rider), fare)
    return ticket
"""
JOIN = """
    if redis.call('SADD', waiters, ARGV[2]) == 0 then decline('already waiting') end
    return redis.call('RPUSH', waiting, ARGV[2])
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
    """The request was not allowed, and has changed nothing."""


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
    sold_us, train, seat, fare, rider = ticket.split()
    return {"train": train, "seat": int(seat), "fare": int(fare), "rider": rider, "sold_us": int(sold_us)}


class Railway:
    """Each change takes an `order`, an id of the caller's choice, and `sent`, the Unix time in milliseconds at which
    the caller placed it. Repeating both gives the first answer again.
    """

    def __init__(self, url):
        self.db = redis.from_url(url, decode_responses=True)

    def add_train(self, train, seats, fare, order, sent):
        self._once(train, order, sent, ["REQUIRE", f"fare:{{{train}}}", "ABSENT"], ["SET", f"fare:{{{train}}}", fare],
                   ["SADD", f"free:{{{train}}}", *range(1, seats + 1)])

    def top_up(self, rider, amount, order, sent):
        return self._once(rider, order, sent, ["INCRBY", f"wallet:{{{rider}}}", amount])

    def book(self, train, seat, rider, order, sent):
        return parse(self._once(train, order, sent, self._script(BOOK, train, seat, rider)))

    def cancel(self, train, seat, rider, order, sent):
        ticket = self._once(train, order, sent, self._script(CANCEL, train, seat, rider))
        self.serve_waiting_list(train)
        return parse(ticket)

    def join_waiting_list(self, train, rider, order, sent):
        """Returns the rider's place, from 1."""
        place = self._once(train, order, sent, self._script(JOIN, train, rider))
        self.serve_waiting_list(train)
        return place

    def serve_waiting_list(self, train):
        """Sells free seats to those who wait. Anybody may do this at any time, so it needs no token."""
        while until_answered(lambda: self.db.execute_command(*self._script(SERVE, train))):
            pass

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
        except redis.ResponseError as error:
            _, is_declined, reason = str(error).rpartition("DECLINED ")
            raise Declined(reason.partition(" script: ")[0]) if is_declined else error from None
