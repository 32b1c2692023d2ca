"""What the checks of stock clients and of stock libraries share."""

import os
import pathlib
import subprocess
import time
import uuid

ROOT = pathlib.Path(__file__).resolve().parent.parent
BUILT = ROOT / "target/examples"
PYTHON = BUILT / "venv/bin/python"


class Failure(Exception):
    pass


def expect(what, found, wanted):
    if found != wanted:
        raise Failure(f"{what}: {found!r}, where it should be {wanted!r}")


def new_order():
    """A token, and its SENT."""
    return uuid.uuid4().hex, str(time.time_ns() // 10**6)


def run(command, folder=".", patience_s=120, **environment):
    try:
        done = subprocess.run(
            command, cwd=folder, env=os.environ | environment, capture_output=True, text=True, timeout=patience_s
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise Failure(error) from None
    if done.returncode:
        raise Failure(f"{command[0]} exited with {done.returncode}:\n{done.stdout}{done.stderr}")
    return done.stdout.strip()
