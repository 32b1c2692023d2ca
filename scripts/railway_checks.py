"""Checks of the service in examples/railway, through its HTTP interface. `stock-clients` runs them."""

import contextlib
import json
import os
import pathlib
import random
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor

from stock_checks import PYTHON, ROOT, Failure, expect, new_order

FARE, SEATS, MONEY = 120, 6, 500


class Service:
    def __init__(self, url):
        command, environment = [PYTHON, "-B", "service.py", "0"], os.environ | {"SKEIN_URL": url}
        output = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL, "text": True}
        self.process = subprocess.Popen(command, cwd=ROOT / "examples/railway", env=environment, **output)
        self.reason = None
        self.url = self.process.stdout.readline().strip()

    def close(self):
        self.process.terminate()
        self.process.wait()

    def request(self, method, path, **query):
        query = urllib.parse.urlencode({name: value for name, value in query.items() if value is not None})
        try:
            request = urllib.request.Request(f"{self.url}/{path}?{query}", method=method)
            return json.load(urllib.request.urlopen(request, timeout=120))
        except urllib.error.HTTPError as error:
            if error.code != 409:
                raise Failure(f"{path}?{query} got {error.code}: {error.read()}") from None
            self.reason = json.load(error)
            return "declined"

    def post(self, path, order=None, **query):
        order, sent = order or new_order()
        return self.request("POST", path, order=order, sent=sent, **query)

    def free_seats(self, train):
        return self.request("GET", "free-seats", train=train)

    def pages(self, rider, count):
        after = None
        while True:
            page = self.request("GET", "bookings", rider=rider, after=after, count=count)
            yield page["bookings"]
            if not (after := page["after"]):
                return

    def seats_of(self, rider):
        return [ticket["seat"] for page in self.pages(rider, 3) for ticket in page]

    def set_up(self, riders):
        train, riders = unique(), [unique() for _ in range(riders)]
        self.post("trains", train=train, seats=SEATS, fare=FARE)
        for rider in riders:
            self.post("top-ups", rider=rider, amount=MONEY)
        return train, riders


def unique():
    return uuid.uuid4().hex


def wallet(cluster, rider):
    return int(*cluster.ask("GET", f"wallet:{{{rider}}}"))


def books_and_pages(cluster):
    with contextlib.closing(Service(cluster.environment["SKEIN_URL"])) as service:
        train, [ann, bob] = service.set_up(2)
        book = lambda seat, rider, order=None: service.post("bookings", order, train=train, seat=seat, rider=rider)
        first = new_order()
        ticket = book(2, ann, first)
        expect("the same order again", book(2, ann, first), ticket)
        token, sent = second = new_order()
        expect("a seat that is taken", book(2, bob, second), "declined")
        expect("its outcome", cluster.ask("OUTCOME", f"{{{train}}}:{token}", "SENT", sent), ["ABORTED"])
        settle = lambda order: service.post("settlements", order, train=train)
        expect("the first order, settled", settle(first), ticket)
        expect("the second", (settle(second), service.reason), ("declined", "seat-not-free"))
        unsent = new_order()
        expect("one that has not arrived", (settle(unsent), service.reason), ("declined", "called-off"))
        expect("when it arrives", (book(3, ann, unsent), service.reason), ("declined", "called-off"))
        book(5, ann), book(1, ann)
        pages = service.pages(ann, 2)
        expect("the first page", [ticket["seat"] for ticket in next(pages)], [1, 5])
        book(6, ann)
        expect("the other pages, after one more booking", list(pages), [[ticket]])
        expect("a booking that Ann cannot pay", (book(3, ann), service.reason), ("declined", "no-funds"))
        expect("free seats and wallet", (service.free_seats(train), wallet(cluster, ann)), ([3, 4], MONEY - 4 * FARE))


def does_not_call_an_order_bad_when_it_cannot_tell(cluster):
    with contextlib.closing(Service(cluster.environment["SKEIN_URL"])) as service:
        try:
            answer = service.post("top-ups", (unique(), 1), rider=unique(), amount=MONEY)
        except Failure as failure:
            answer = str(failure).partition(" got ")[2][:3]
        expect("the status of an order that is too old", answer, "500")


def rejects_a_name_that_no_letter_could_be_filed_under(cluster):
    with contextlib.closing(Service(cluster.environment["SKEIN_URL"])) as service:
        try:
            answer = service.post("top-ups", rider="\N{CJK UNIFIED IDEOGRAPH-4E00}" * 64, amount=MONEY)
        except Failure as failure:
            answer = str(failure).partition(" got ")[2][:3]
        expect("the status of a name of 192 bytes", answer, "400")


def serves_the_waiting_list_in_order(cluster):
    with contextlib.closing(Service(cluster.environment["SKEIN_URL"])) as service:
        train, [ann, bob, eve, joe] = service.set_up(4)
        for seat in range(1, SEATS + 1):
            service.post("bookings", train=train, seat=seat, rider=[ann, bob][seat % 2])
        places = [service.post("waiting-list", train=train, rider=rider) for rider in ["penniless", eve, joe, eve]]
        expect("the places", places, [1, 2, 3, "declined"])
        cancel = lambda seat, rider: service.post("cancellations", train=train, seat=seat, rider=rider)
        expect("cancelling another's seat", cancel(1, ann), "declined")
        cancel(2, ann)
        expect("who gets the first seat", (service.seats_of(eve), service.seats_of(joe)), ([2], []))
        cancel(3, bob), cancel(4, ann)
        expect("who gets the next", (service.seats_of(joe), service.free_seats(train)), ([3], [4]))
        expect("the wallets", [wallet(cluster, rider) for rider in [ann, eve, joe]], [MONEY - FARE] * 3)


def keeps_its_books_through_the_death_of_the_leader(cluster):
    nodes = cluster.status()[0]["nodes"]
    with contextlib.ExitStack() as stack:
        services = [stack.enter_context(contextlib.closing(Service(f"redis://{node['client']}"))) for node in nodes]
        train, riders = services[0].set_up(6)
        shard = cluster.status()[cluster.shard_of(f"{{{train}}}")]
        leader = next(node["id"] for node in shard["nodes"] if node["role"] == "leader")
        stop, changes = threading.Event(), threading.Semaphore(0)

        def travel(rider):
            while not stop.is_set():
                service, seat = random.choice(services), {"seat": random.randint(1, SEATS)}
                path, more = random.choice([("bookings", seat), ("cancellations", seat), ("waiting-list", {})])
                if service.post(path, train=train, rider=rider, **more) != "declined":
                    changes.release()

        def await_changes():
            expect("the riders make progress", all(changes.acquire(timeout=120) for _ in range(30)), True)

        with ThreadPoolExecutor(len(riders)) as pool:
            running = [pool.submit(travel, rider) for rider in riders]
            try:
                await_changes()
                cluster.fault("kill", leader)
                cluster.fault("restart", leader)
                while changes.acquire(blocking=False):
                    pass
                await_changes()
            finally:
                stop.set()
        for rider in running:
            rider.result()
        held = [services[0].seats_of(rider) for rider in riders]
        expect("all seats", sorted(sum(held, services[0].free_seats(train))), list(range(1, SEATS + 1)))
        expect("the wallets", [wallet(cluster, rider) for rider in riders], [MONEY - FARE * len(it) for it in held])


def confirms_each_sale_once_though_the_sender_is_killed(cluster):
    with contextlib.ExitStack() as stack:
        service = stack.enter_context(contextlib.closing(Service(cluster.environment["SKEIN_URL"])))
        mailbox = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))

        def start_sender():
            command = [PYTHON, "-B", ROOT / "examples/railway/confirmations.py", mailbox, "--dir", cluster.folder]
            sender = stack.enter_context(subprocess.Popen(command, env=os.environ | {"SKEIN": str(cluster.skein)}))
            stack.callback(sender.kill)
            return sender

        def await_files(pattern, count):
            deadline = time.monotonic() + 120
            while len(files := sorted(mailbox.glob(pattern))) < count and time.monotonic() < deadline:
                time.sleep(0.05)
            return [file.read_text() for file in files]

        sender = start_sender()
        await_files(".cursor", 1)
        train, [ann] = service.set_up(1)
        order = new_order()
        for sent_as in [order, order, None]:
            service.post("bookings", sent_as, train=train, seat=1, rider=ann)
        sender.kill()
        service.post("cancellations", train=train, seat=1, rider=ann)
        service.post("waiting-list", train=train, rider=ann)
        start_sender()
        [seat], sold = service.seats_of(ann), f"of {train} is yours, for {FARE}.\n"
        letters = [f"Seat 1 {sold}", f"Seat 1 of {train} is cancelled, and you get back {FARE}.\n", f"Seat {seat} {sold}"]
        expect("the letters", await_files("*.txt", 3), letters)


TESTS = [
    confirms_each_sale_once_though_the_sender_is_killed,
    books_and_pages,
    does_not_call_an_order_bad_when_it_cannot_tell,
    rejects_a_name_that_no_letter_could_be_filed_under,
    serves_the_waiting_list_in_order,
    keeps_its_books_through_the_death_of_the_leader,
]
