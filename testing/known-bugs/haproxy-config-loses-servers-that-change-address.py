#!/usr/bin/env python3
"""The shipped HAProxy config never finds a server again once it has a new IP address. After all have had one, no client gets through."""
import contextlib
import os
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from pathlib import Path

from harness import SKEIN, encode, eventually, promise, verdict
from user_kit import CONTROL, running, shipped

if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, __file__], {**os.environ, "IN_NAMESPACE": "1"})
ADDRESSES = {f"db{n}.example.com": f"10.9.1.{n}" for n in (1, 2, 3)}


def serve_names(server):
    while True:
        query, client = server.recvfrom(9999)
        labels, at = [], 12
        while query[at]:
            labels.append(query[at + 1:at + 1 + query[at]].decode())
            at += 1 + query[at]
        address = ADDRESSES.get(".".join(labels)) if query[at + 2] == 1 else None
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\1\0\4" + socket.inet_aton(address) if address else b""
        server.sendto(query[:2] + b"\x81\x80\0\1\0" + bytes([bool(address)]) + bytes(4) + query[12:at + 5] + answer, client)


def case():
    with contextlib.ExitStack() as stack:
        root = stack.enter_context(tempfile.TemporaryDirectory())
        seals = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        def run(*words):
            return subprocess.run(list(map(str, words)), cwd=root, capture_output=True, text=True, timeout=60).stdout
        Path(root, "resolv.conf").write_text("nameserver 10.9.0.1\n")
        subprocess.run(f"ip link set lo up && mount --bind {root}/resolv.conf /etc/resolv.conf", shell=True, check=True)
        # Each server gets a network of its own, since a node with a name listens on all interfaces.
        subprocess.run("ip link add lan type bridge && ip addr add 10.9.0.1/16 dev lan && ip link set lan up", shell=True, check=True)
        names = socket.socket(type=socket.SOCK_DGRAM)
        names.bind(("10.9.0.1", 53))
        threading.Thread(target=serve_names, args=[names], daemon=True).start()

        hosts = dict(zip(["s0a", "s0b", "s0c"], ADDRESSES))
        Path(root, "hosts").write_text("\n".join(ADDRESSES))
        Path(root, "founders").write_text("".join(f"{host} {node} {run(SKEIN, 'format', node)}" for node, host in hosts.items()))
        run(SKEIN, "init", "--hosts", "hosts", "--founders", "founders", "--out", "prod", "--memory", "64MiB")
        machines, nodes = {}, {}
        for node in hosts:
            machines[node] = stack.enter_context(running("unshare", "--net", "sleep", "300")).pid
            time.sleep(0.5)
            subprocess.run(f"ip link add {node} master lan up type veth peer name eth0 netns {machines[node]}", shell=True, check=True)

        def start(node, subnet):
            address = ADDRESSES[hosts[node]] = f"10.9.{subnet}.{1 + list(hosts).index(node)}"
            inside = ["nsenter", "--net", "--target", str(machines[node])]
            subprocess.run([*inside, "sh", "-c", f"ip addr flush eth0; ip addr add {address}/16 dev eth0; ip link set eth0 up; ip link set lo up"], check=True)
            nodes[node] = stack.enter_context(running(*inside, SKEIN, "node", "--config", f"{root}/prod/cluster.toml", "--id", node, "--data", f"{root}/{node}",
                                                      "--keys", f"{root}/prod/keys", "--seals", f"{seals}/{node}"))

        def is_healthy():
            return "Healthy" in run(SKEIN, "status", "--dir", "prod")
        for node in hosts:
            start(node, 1)
        assert eventually(30, is_healthy), "the cluster did not start"
        text = shipped("deploy/haproxy.cfg").read_text()
        for old, new in [("/run/haproxy/skein.sock", root + "/sock"), ("maxconn 10000", "maxconn 100"),
                         ("/etc/haproxy/skein.pem", root + "/prod/keys/node-s0a.pem"), ("/etc/skein/keys", root + "/prod/keys")]:
            text = text.replace(old, new)
        if os.environ.get("FIXED"):
            text = text.replace("default-server", "default-server resolvers dns init-addr last,libc,none") + "resolvers dns\n    parse-resolv-conf\n"
        Path(root, "haproxy.cfg").write_text(text)
        stack.enter_context(running("haproxy", "-db", "-f", root + "/haproxy.cfg"))
        user = tomllib.loads(Path(root, "prod/credentials/app.toml").read_text())

        def gets_through():
            with contextlib.suppress(OSError):
                tls = ssl.create_default_context(cafile=root + "/prod/keys/ca.pem")
                client = tls.wrap_socket(socket.create_connection(("127.0.0.1", 6379), 3), server_hostname="db1.example.com")
                client.sendall(encode("AUTH", user["user"], user["password"]))
                return client.recv(99) == b"+OK\r\n"

        assert eventually(10, gets_through), "the proxy never worked"
        for node in hosts:
            nodes[node].terminate(), nodes[node].wait()
            start(node, 1 if CONTROL else 2)
            assert eventually(60, is_healthy), f"{node} did not come back"
        time.sleep(3)
        promise(eventually(45, gets_through), "the cluster is healthy, and for 45 s no client has got through HAProxy")
        return "a client gets through"


verdict(case)
