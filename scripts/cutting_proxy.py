"""A proxy that lets a transaction commit, and then hangs up in place of passing on the reply to its EXEC."""

import asyncio
import contextlib
import re
import threading

EXEC = re.compile(rb"\*1\r\n\$4\r\nexec\r\n", re.IGNORECASE)
# The examples' blocks have two commands and begin with ONCE, so this is how a commit's reply begins.
COMMIT = b"*2\r\n+OK\r\n"


class CuttingProxy:
    """Listens on `port` for the node on `node_port`, and cuts off the replies to the first two commits.

    The first time, the client hears nothing once it has sent EXEC. The second time it still gets every QUEUED.
    Clients treat the two differently: ioredis resends a block by itself only if none of it was answered.
    """

    def __init__(self, node_port):
        self.node_port, self.cuts, self.execs = node_port, 0, 0
        loop = asyncio.new_event_loop()
        self.server = loop.run_until_complete(asyncio.start_server(self.serve, "127.0.0.1", 0))
        self.port = self.server.sockets[0].getsockname()[1]
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def serve(self, from_client, to_client):
        from_node, to_node = await asyncio.open_connection("127.0.0.1", self.node_port)
        muted = asyncio.Event()
        await asyncio.gather(self.requests(from_client, to_node, muted), self.replies(from_node, to_client, muted))

    async def requests(self, from_client, to_node, muted):
        unmatched = b""
        with contextlib.closing(to_node), contextlib.suppress(ConnectionError):
            while data := await from_client.read(1 << 16):
                *blocks, unmatched = EXEC.split(unmatched + data)
                self.execs += len(blocks)
                if blocks and not self.cuts:
                    muted.set()
                to_node.write(data)

    async def replies(self, from_node, to_client, muted):
        # The node writes each reply whole, and these are too short for loopback to split.
        with contextlib.closing(to_client), contextlib.suppress(ConnectionError):
            while data := await from_node.read(1 << 16):
                before, commit, _ = data.partition(COMMIT)
                if self.cuts >= 2:
                    to_client.write(data)
                    continue
                if not muted.is_set():
                    to_client.write(before)
                self.cuts += bool(commit)
                # A refusal that was swallowed is no cut, but its client must not be left waiting.
                if commit or (muted.is_set() and b"-REFUSED" in data):
                    return
