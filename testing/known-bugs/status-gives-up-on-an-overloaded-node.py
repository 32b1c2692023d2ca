#!/usr/bin/env python3
"""An overloaded node may keep a new connection waiting for a second. A proxy does just that here. `skein status` should outlast it."""
import socket
import subprocess
import threading
import time

from harness import SKEIN, Cluster, promise, verdict


def copy(source, sink):
    try:
        while data := source.recv(65536):
            sink.sendall(data)
    except OSError:
        pass


def status_after(wait_s, address):
    host, port = address.rsplit(":", 1)
    listener = socket.create_server(("127.0.0.1", 0))

    def forward():
        while True:
            client = listener.accept()[0]
            time.sleep(wait_s)
            node = socket.create_connection((host, int(port)))
            for ends in ((client, node), (node, client)):
                threading.Thread(target=copy, args=ends, daemon=True).start()

    threading.Thread(target=forward, daemon=True).start()
    command = [SKEIN, "status", "--connect", f"127.0.0.1:{listener.getsockname()[1]}"]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


def case():
    with Cluster(1, "--memory", "64MiB") as cluster:
        assert cluster.await_healthy()
        done = status_after(1, cluster.nodes["s0a"]["client"])
        promise("s0c" in done.stdout, f"it said {done.stderr.strip()!r}")
        return "it showed the cluster"


verdict(case)
