#!/usr/bin/env python3
"""A sale that commits thousands a second on one or two popular trains falls to a few hundred, with refusals, on four or more."""
import os
import selectors
import time

from harness import Cluster, encode, is_refusal, promise, verdict

BUYERS, SECONDS = 600, 6
SALE = """local seat = redis.call('INCR', KEYS[1])
redis.call('HSET', 'ticket:' .. ARGV[1] .. ':' .. seat, 'rider', ARGV[2])
return seat"""


def sell(cluster, name, trains):
    """Returns the sales a second, and the number of refusals."""
    selector, seats, refused = selectors.DefaultSelector(), [[] for _ in range(trains)], 0
    def request(n):
        return encode("EVAL", SALE, 1, f"next:{{{name}{n % trains}}}", f"{name}{n % trains}", n)
    buyers = [cluster.connect("s0b", 30) for _ in range(BUYERS)]
    began = time.time()
    for n, buyer in enumerate(buyers):
        selector.register(buyer.socket, selectors.EVENT_READ, n)
        buyer.socket.sendall(request(n))
    while selector.get_map():
        ready = selector.select(30)
        assert ready, "no answer in 30 s"
        for key, _ in ready:
            n = key.data
            reply = buyers[n].read()
            assert isinstance(reply, int) or is_refusal(reply), reply
            if is_refusal(reply):
                refused += 1
            else:
                seats[n % trains].append(reply)
            if time.time() < began + SECONDS:
                buyers[n].socket.sendall(request(n))
            else:
                selector.unregister(key.fileobj)
    took = time.time() - began
    promise(all(sorted(it) == list(range(1, len(it) + 1)) for it in seats), "a seat was skipped or sold twice")
    return sum(map(len, seats)) / took, refused


def case():
    trains = 2 if os.environ.get("CONTROL") else 6
    with Cluster(3) as cluster:
        two, refused_of_two = sell(cluster, "a", 2)
        assert two > 1500, f"the machine is too slow: {two:.0f} a second on two trains"
        time.sleep(3)
        many, refused = sell(cluster, "b", trains)
        seen = f"2 trains: {two:.0f} a second, {refused_of_two} refused; {trains} trains: {many:.0f} a second, {refused} refused"
        promise(many > min(two / 3, 2000), seen)
        return seen


verdict(case)
