#!/usr/bin/env python3
"""An import by TLS from a replica asks the master by TLS too, at the port of the replication, which is plain by Redis's default.

CONTROL=1 sets `tls-replication yes`. It needs redis-server and openssl.
"""
import os
import subprocess
import time

from harness import PORT, Cluster, Connection, eventually, promise, verdict


def case() -> str:
    with Cluster(1, "--replicas", 1) as cluster:
        root, master, replica = cluster.root, PORT + 50, PORT + 52
        new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
        for words in (f"{new} -subj /CN=ca -keyout ca.key -out ca.pem",
                      f"{new} -subj /CN=redis -keyout key -out cert -CA ca.pem -CAkey ca.key"
                      " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"):
            subprocess.run(words.split(), cwd=root, check=True, capture_output=True)
        link = f"{master + 1} --tls-replication yes" if os.environ.get("CONTROL") else master
        servers = [subprocess.Popen(
            f"redis-server --bind 127.0.0.1 --port {port} --tls-port {port + 1} --tls-cert-file cert --tls-key-file key --tls-ca-cert-file ca.pem"
            f" --tls-auth-clients no --dbfilename {port}.rdb --repl-diskless-sync-delay 0 {more}".split(), cwd=root, stdout=subprocess.DEVNULL)
            for port, more in ((master, ""), (replica, f"--replicaof 127.0.0.1 {link}"))]
        try:
            time.sleep(3)
            assert Connection(f"127.0.0.1:{master}", 5)("SET", "seat", "ada") == "OK"
            assert eventually(10, lambda: Connection(f"127.0.0.1:{replica}", 5)("GET", "seat") == "ada")
            options = ("--source-ca", root + "/ca.pem", "--timeout", "3s")
            done = cluster.run("import", f"rediss://127.0.0.1:{replica + 1}", *options)
            assert done.returncode or cluster.connect()("GET", "seat") == "ada"
            cluster.must("import", f"rediss://127.0.0.1:{master + 1}", *options)
            promise("cannot ask" not in done.stderr, f"a current replica of a reachable master is refused: {done.stderr.splitlines()[-1:]}")
            assert done.returncode == 0, done.stderr
            return "the replica was imported"
        finally:
            for server in servers:
                server.kill()
                server.wait()


verdict(case)
