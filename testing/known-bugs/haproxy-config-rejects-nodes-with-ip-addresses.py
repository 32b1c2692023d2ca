#!/usr/bin/env python3
"""If the file `hosts` has IP addresses, the shipped HAProxy config marks every node as down, and no client gets through."""
import re
import socket
import ssl
import time
import tomllib
from pathlib import Path

from harness import PORT, Cluster, encode, promise, verdict
from user_kit import CONTROL, running, shipped


def case():
    with Cluster(1, "--locked", "--memory", "64MiB") as c:
        text = shipped("deploy/haproxy.cfg").read_text()
        line = re.search(r"(?m)^ +server s0a .*\n", text)[0]
        text = re.sub(r"(?m)^ +server .*\n", "", text)
        for old, new in [("/run/haproxy/skein.sock", c.root + "/sock"), ("bind :6379", f"bind 127.0.0.1:{PORT + 199}"), ("maxconn 10000", "maxconn 100"),
                         ("/etc/haproxy/skein.pem", c.dir + "/keys/node-s0a.pem"), ("/etc/skein/keys", c.dir + "/keys")]:
            text = text.replace(old, new)
        for replica, node in enumerate(c.nodes.values()):
            host = f"generation-0.replica-{replica}.shard-0.skein.invalid" if CONTROL else node["client"].split(":")[0]
            text += (line.replace("s0a", node["id"]).replace("db1.example.com:6379", node["client"])
                     .replace("6381", node["http"].split(":")[1]).replace("db1.example.com", host))
        Path(c.root, "haproxy.cfg").write_text(text)
        with open(c.root + "/log", "w") as log, running("haproxy", "-db", "-f", c.root + "/haproxy.cfg", stderr=log) as proxy:
            time.sleep(3)
            assert proxy.poll() is None, Path(log.name).read_text()
            user = tomllib.loads(Path(c.dir, "credentials/app.toml").read_text())
            try:
                tls = ssl.create_default_context(cafile=c.dir + "/keys/ca.pem")
                client = tls.wrap_socket(socket.create_connection(("127.0.0.1", PORT + 199), 5), server_hostname="127.0.0.1")
                client.sendall(encode("AUTH", user["user"], user["password"]))
                reply = client.recv(99)
            except OSError as error:
                reply = error
        reasons = re.findall(r'is DOWN.*?info: "(.*?)"', Path(log.name).read_text())
        promise(reply == b"+OK\r\n", f"a client gets {reply!r}, and HAProxy has marked {len(reasons)} of 3 nodes down: {reasons[:1]}")
        return "a client gets through"


verdict(case)
