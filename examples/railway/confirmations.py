"""Confirms each sale and cancellation to its rider, from the change feed: python confirmations.py MAILBOX --dir /tmp/railway

A letter is a file in the folder MAILBOX. The other arguments go to `skein feed`. It can be killed and started again at any time.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

TEXTS = {"zadd": "is yours, for", "zrem": "is cancelled, and you get back"}


def save(path: Path, text: str) -> None:
    draft = path.with_name(".draft")
    with draft.open("w") as file:
        file.write(text)
        file.flush()
        os.fsync(file)
    draft.replace(path)


def send(mailbox: Path, op: str, ticket: str) -> None:
    """A crash before the cursor is saved repeats this. The name makes that harmless, as a mail service's idempotency key would."""
    sent, order, train, seat, fare, rider = ticket.split()
    save(mailbox / f"{rider}.{sent}.{order}.{train}.{seat}.{op}.txt", f"Seat {seat} of {train} {TEXTS[op]} {fare}.\n")


def main(mailbox: Path, target: list[str]) -> int:
    mailbox.mkdir(exist_ok=True)
    cursor = mailbox / ".cursor"
    resume = ["--from", cursor.read_text()] if cursor.exists() else []
    command = [os.environ.get("SKEIN", "skein"), "feed", "--name", "confirmations", "--match", "bookings:*", *target, *resume]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as feed:
        for line in map(json.loads, feed.stdout or []):
            for change in line["changes"]:
                if change["op"] in TEXTS:
                    send(mailbox, change["op"], change["args"][-1])
            save(cursor, line["cursor"])
    return feed.returncode


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), sys.argv[2:]) if sys.argv[2:] else __doc__)
