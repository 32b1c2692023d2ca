"""The railway as an HTTP service: python service.py [PORT]

It keeps no state, so you can run any number of these, each connected to any node.
"""

import json
import os
import re
import sys
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

import redis

from railway import Declined, Railway

railway = Railway(os.environ.get("SKEIN_URL", "redis://127.0.0.1:6379"))


def bookings(rider, after=None, count=20):
    page, after = railway.bookings(rider, after, count)
    return {"bookings": page, "after": after}


ROUTES = {
    ("POST", "/trains"): railway.add_train,
    ("POST", "/top-ups"): railway.top_up,
    ("POST", "/bookings"): railway.book,
    ("GET", "/bookings"): bookings,
    ("POST", "/settlements"): railway.settle_booking,
    ("POST", "/cancellations"): railway.cancel,
    ("GET", "/free-seats"): railway.free_seats,
    ("POST", "/waiting-list"): railway.join_waiting_list,
}
LARGEST = {"seat": 2_000, "seats": 2_000, "count": 100, "fare": 10**9, "amount": 10**9, "sent": 10**13}


def checked(name, value):
    if name in LARGEST and 0 < int(value) <= LARGEST[name]:
        return int(value)
    # Names are counted in bytes, because three of them must fit in the name of a letter's file.
    pattern, most_bytes = (r"[\w -]+", 300) if name == "after" else (r"[\w-]+", 64)
    if name not in LARGEST and re.fullmatch(pattern, value) and len(value.encode()) <= most_bytes:
        return value
    raise ValueError(f"bad {name}")


class Handler(BaseHTTPRequestHandler):
    def respond(self):
        url = urlsplit(self.path)
        if not (route := ROUTES.get((self.command, url.path))):
            return 404, "no such request"
        try:
            return 200, route(**{name: checked(name, value) for name, value in parse_qsl(url.query)})
        except Declined as reason:
            return 409, str(reason)
        except (TypeError, ValueError) as error:
            return 400, str(error)
        except redis.ResponseError as error:
            return 500, str(error)  # An earlier copy of the order may have been applied.

    def do_GET(self):
        status, body = self.respond()
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(body).encode() + b"\n")

    do_POST = do_GET


server = ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1]) if sys.argv[1:] else 8000), Handler)
print(f"http://127.0.0.1:{server.server_port}", flush=True)
server.serve_forever()
