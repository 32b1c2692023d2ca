"""A throwaway local cluster, for the scripts in this folder."""

import contextlib
import os
import pathlib
import signal
import subprocess
import sys
import tempfile

RELEASE_BUILD = pathlib.Path(__file__).resolve().parent.parent / "target/release/skein"


def add_options(parser):
    parser.add_argument("--skein", default=RELEASE_BUILD, help="the program [default: the release build]")
    parser.add_argument("--port", default="23000", help="the first port; each node takes four")
    parser.add_argument("--delivery", help="as for `skein up`")
    parser.add_argument("--under", metavar="DIR", help="where the data goes [default: the temporary folder]")


@contextlib.contextmanager
def fresh_cluster(args, log=None, **settings):
    """Yields the folder of a serving cluster, made by `skein up` with `settings`; then removes it all."""
    if not os.access(args.skein, os.X_OK):
        sys.exit(f"cannot run {args.skein}; run `cargo build --release`, or give --skein")
    # Being told to end must take the nodes down too.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    settings.update(port=args.port, delivery=args.delivery)
    given = {name: value for name, value in settings.items() if value is not None}
    options = [f"--{name}" if value is True else f"--{name}={value}" for name, value in given.items()]
    environment = {**os.environ, "SKEIN_LOG": log} if log else None
    with tempfile.TemporaryDirectory(prefix="skein-", dir=args.under) as scratch:
        folder = pathlib.Path(scratch) / "cluster"
        try:
            up = [args.skein, "up", "--detach", "--dir", folder, *options]
            if subprocess.run(up, env=environment, stdout=subprocess.DEVNULL).returncode:
                sys.exit("the cluster did not start")
            yield folder
        finally:
            subprocess.run([args.skein, "down", "--dir", folder], capture_output=True)
