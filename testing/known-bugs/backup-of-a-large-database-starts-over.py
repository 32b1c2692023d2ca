#!/usr/bin/env python3
"""Over a narrow link, the backup of a large numbered database throws away all that it has uploaded, and starts again."""
import os
import re
import socket
import subprocess
import threading
import time
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import PORT, SKEIN, Cluster, promise, verdict

BYTES_PER_S = 150_000
NARROW_S = int(os.environ.get("NARROW_S", 170))
objects, discarded, link, lock = {}, [], {"free_at": 0, "bytes": 0, "broken": 0, "widens_at": 0}, threading.Lock()


class Bucket(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def receive(self):
        body, length = bytearray(), int(self.headers.get("Content-Length", 0))
        while len(body) < length and (some := self.rfile.read(min(16384, length - len(body)))):
            body += some
            with lock:
                link["free_at"] = until = max(link["free_at"], time.time()) + len(some) / BYTES_PER_S * (time.time() < link["widens_at"])
                link["bytes"] += len(some)
            time.sleep(max(0, until - time.time()))
        return bytes(body) if len(body) == length else None

    def serve(self):
        url, body, status, answer = urllib.parse.urlsplit(self.path), self.receive(), 200, b""
        key, prefix = urllib.parse.unquote(url.path)[1:].partition("/")[2], dict(urllib.parse.parse_qsl(url.query)).get("prefix", "")
        if body is None:
            link["broken"] += 1
            return
        elif self.command == "PUT":
            objects[key] = body
        elif self.command in ("POST", "DELETE"):
            keys = re.findall("<Key>(.*?)</Key>", body.decode()) or [key]
            discarded.extend(len(objects.pop(key, b"")) for key in keys if "/rows/" in key)
            answer = ("<DeleteResult>" + "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys) + "</DeleteResult>").encode()
        elif key:
            status, answer = (200, objects[key]) if key in objects else (404, b"")
        else:
            names = {re.match("[^/]*/?", key[len(prefix):])[0] for key in list(objects) if key.startswith(prefix)}
            folder, file = "<CommonPrefixes><Prefix>{}</Prefix></CommonPrefixes>", "<Contents><Key>{}</Key><Size>1</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
            entries = sorted((folder if name.endswith("/") else file).format(prefix + name) for name in names)
            answer = f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode()
        self.send_response(status)
        self.send_header("Content-Length", len(answer))
        self.send_header("ETag", '"1"')
        self.end_headers()
        self.wfile.write(answer * (self.command != "HEAD"))

    do_GET = do_PUT = do_HEAD = do_POST = do_DELETE = serve


def case():
    ThreadingHTTPServer.request_queue_size = 64
    server = ThreadingHTTPServer(("127.0.0.1", PORT + 60), Bucket)
    server.handle_error = lambda *_: None
    # Ordinary packets and buffers, so that no socket hides the progress of an upload.
    server.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    env = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
    env.update(AWS_ENDPOINT_URL=f"http://127.0.0.1:{PORT + 60}", AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy")
    with Cluster(1, "--replicas", 1, "--memory", "128MiB") as cluster:
        client = cluster.connect()
        client("SELECT", 0 if os.environ.get("CONTROL") else 1)
        for batch in range(90):
            assert set(client.pipeline([("SET", f"{batch}-{n}", os.urandom(10_000)) for n in range(100)])) == {"OK"}
        link["widens_at"] = time.time() + NARROW_S
        backup, began = subprocess.Popen([SKEIN, "backup", "--dir", cluster.dir, "--to", "s3://bucket/prod"], env=env), time.time()
        while backup.poll() is None and time.time() < began + NARROW_S + 60:
            time.sleep(1)
        time.sleep(2)
        code, seen = backup.poll(), f"after {time.time() - began:.0f} s and {link['bytes'] / 1e6:.0f} MB sent, with {link['broken']} broken uploads"
        backup.kill()
        backup.wait()
        promise(not discarded, f"{seen}, it has deleted {sum(discarded) / 1e6:.0f} MB of its own uploads to start again; its exit code is {code}")
        promise(not code, f"it has failed {seen}")
        return f"{seen}, it has kept all its uploads; its exit code is {code}"


verdict(case)
