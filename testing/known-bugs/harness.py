"""What the scripts in this folder share: a small RESP client, a handle on a local cluster, and a verdict.

Each script runs as `SKEIN=path/to/skein [PORT=12000] ./name.py`, and its last line says what it saw.
It exits 0 if the promise held, 1 if the bug showed, and 2 if it could not stage the case.
Only the known bug is checked with `promise`. All else is an `assert`, so that a worse failure is not taken for the expected one.
"""
import binascii
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import traceback

SKEIN = os.environ["SKEIN"]
PORT = int(os.environ.get("PORT", 12000))


class Broken(Exception):
    """A promise was seen to break."""


def promise(holds, otherwise):
    if not holds:
        raise Broken(otherwise)


def verdict(case):
    """Runs `case`, which returns a line on what held. Any failure but `Broken` is a failure to stage it."""
    try:
        print("HELD:", case())
    except Broken as broken:
        print("BROKEN:", broken)
        sys.exit(1)
    except Exception as error:
        traceback.print_exc()
        print("NOT STAGED:", repr(error))
        sys.exit(2)


class Error(str):
    """An error reply, or no reply."""


def is_refusal(reply):
    """Whether the server said "not applied, you may send it again"."""
    return isinstance(reply, Error) and reply.startswith("REFUSED")


def now_ms():
    """For SENT. A resend must repeat the first value."""
    return int(time.time() * 1000)


def encode(*words):
    words = [word if isinstance(word, bytes) else str(word).encode() for word in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)


class Connection:
    def __init__(self, address, timeout):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout)
        self.file = self.socket.makefile("rb")

    def read(self):
        line = self.file.readline()
        if not line:
            raise ConnectionError("closed")
        kind, text = line[:1], line[1:-2].decode("latin1")
        if kind in b"+-:":
            return {b"+": str, b"-": Error, b":": int}[kind](text)
        if int(text) < 0:
            return None
        if kind == b"$":
            return self.file.read(int(text) + 2)[:-2].decode("latin1")
        return [self.read() for _ in range(int(text))]

    def pipeline(self, commands):
        self.socket.sendall(b"".join(encode(*command) for command in commands))
        return [self.read() for _ in commands]

    def __call__(self, *words):
        return self.pipeline([words])[0]

    def multi(self, *commands):
        return self.pipeline([("MULTI",), *commands, ("EXEC",)])[-1]


class Cluster:
    def __init__(self, shards, *options, port=PORT, prepare=None):
        self.root = tempfile.mkdtemp(prefix="skein-bug-")
        self.dir = self.root + "/cluster"
        if prepare:
            prepare(self.dir)
        sizing = ("--shards", shards) if shards else ()
        delay = () if "--delay" in options else ("--delay", "1ms")
        self.must("up", *sizing, "--port", port, *delay, "--detach", *options)
        self.nodes = {node["id"]: node for node in self.status()}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.run("down")
        shutil.rmtree(self.root)

    def run(self, subcommand, *arguments):
        command = [SKEIN, subcommand, "--dir", self.dir, *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True, timeout=300)

    def must(self, subcommand, *arguments):
        done = self.run(subcommand, *arguments)
        assert done.returncode == 0, f"skein {subcommand}: {done.stderr.strip().splitlines()[:1]}"
        return done.stdout

    def fault(self, action, *nodes):
        for node in nodes:
            self.must("fault", action, node)

    def shards(self):
        return json.loads(self.run("status", "--json").stdout)["shards"]

    def status(self):
        return [node for shard in self.shards() for node in shard["nodes"]]

    def await_healthy(self, seconds=30):
        return eventually(seconds, lambda: all(
            sorted(node["role"] for node in shard["nodes"])[-1] == "leader"
            and all(node["role"] in ("leader", "follower") for node in shard["nodes"])
            for shard in self.shards()))

    def connect(self, node="s0a", timeout=10):
        return Connection(self.nodes[node]["client"], timeout)

    def ask(self, node, *words, timeout=3):
        try:
            return self.connect(node, timeout)(*words)
        except OSError as error:
            return Error(f"no answer ({type(error).__name__})")

    def key_on(self, shard, prefix):
        ranges = self.shards()[shard]["slots"]
        names = (f"{prefix}{n}" for n in range(9999))
        return next(name for name in names
                    if any(low <= binascii.crc_hqx(name.encode(), 0) % 16384 <= high for low, high in ranges))

    def files(self, node):
        return [os.path.join(folder, name) for folder, _, names in os.walk(self.nodes[node]["data"]) for name in names]

    def disk_bytes(self, node):
        return sum(os.stat(path).st_blocks * 512 for path in self.files(node) if os.path.exists(path))


def eventually(seconds, holds):
    deadline = time.time() + seconds
    while not holds():
        if time.time() > deadline:
            return False
        time.sleep(0.1)
    return True
