"""A proxy for all nodes of a cluster, through which a test strikes at an exact point of a client's exchange."""

import contextlib
import re
import socket
import threading

REAL, OWN = "127.0.0.1", "127.0.0.2"


class FaultProxy:
    """Listens on the nodes' client ports at another loopback address, and puts that address in the slot map.

    The first `EXEC` is held back until `before(node)` has returned. If there is an `after`, the reply
    that matches `reply` is dropped, and the connection is closed once `after(node)` has returned.
    """

    def __init__(self, shards, before=None, reply=None, after=None):
        self.before, self.reply, self.after = before, reply, after
        self.first_request, self.first_reply = threading.Lock(), threading.Lock()
        self.refused, self.sockets = threading.Event(), []
        for node in (node for shard in shards for node in shard["nodes"]):
            for port in (int(node[kind].rpartition(":")[2]) for kind in ["client", "cluster_client"]):
                self.sockets.append(socket.create_server((OWN, port)))
                start(self.accept, self.sockets[-1], node["id"], port)

    def close(self):
        hang_up(*self.sockets)

    def has_cut(self):
        return self.first_reply.locked()

    def accept(self, listener, node, port):
        with contextlib.suppress(OSError):
            while client := listener.accept()[0]:
                try:
                    server = socket.create_connection((REAL, port))
                except OSError:
                    client.close()
                    continue
                self.sockets += [client, server]
                start(self.pass_on, client, server, self.on_request, node)
                start(self.pass_on, server, client, self.on_reply, node)

    def pass_on(self, source, sink, edit, node):
        # Requests and replies are written whole, and these are too short for loopback to split.
        with contextlib.suppress(OSError):
            while data := edit(source.recv(1 << 20), node):
                sink.sendall(data)
        hang_up(source, sink)

    def on_request(self, data, node):
        if self.before and b"\nEXEC\r" in data.upper() and self.first_request.acquire(blocking=False):
            self.before(node)
        return data

    def on_reply(self, data, node):
        if b"-REFUSED" in data:
            self.refused.set()
        if self.after and re.search(self.reply, data) and self.first_reply.acquire(blocking=False):
            self.after(node)
            return None
        return data.replace(REAL.encode(), OWN.encode())


def start(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def hang_up(*sockets):
    for each in sockets:
        with contextlib.suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)
