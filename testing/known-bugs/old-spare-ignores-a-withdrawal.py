#!/usr/bin/env python3
"""docs/operations.md: once a replacement is withdrawn, "that spare's node then never joins".

A cluster of 0.2.0 is upgraded and finalized, which restarts neither its waiting spare nor its healer. Only then does a server die.
The spare accepts, the server comes back, and the claim is withdrawn. The spare's node, of the new release, still shuts it out.
STALE=spare or healer says which process has run since before the upgrade. STALE=none is the control. OLD_SKEIN is 0.2.0.
"""
import json
import os
import shutil
import subprocess
import tempfile
import time

from harness import PORT, SKEIN, eventually, promise, verdict

OLD, STALE = os.environ["OLD_SKEIN"], os.environ.get("STALE", "spare")
root, running = tempfile.mkdtemp(prefix="skein-bug-"), {}
SPARE = "127.0.0.5"


def run(words, program=SKEIN):
    return subprocess.run([program, *words.split()], cwd=root, capture_output=True, text=True, timeout=60)


def must(words, program=SKEIN):
    done = run(words, program)
    assert done.returncode == 0, (words, done.stderr)
    return done.stdout.strip()


def spawn(name, words, program=None):
    log = open(f"{root}/{name}.log", "a")
    running[name] = subprocess.Popen([program or f"{root}/skein", *words.split()], cwd=root, stdout=log, stderr=log)


def kill(*names):
    for name in names:
        running[name].kill()
        running.pop(name).wait()


def start(node, etc="prod"):
    spawn(node, f"node --config {etc}/cluster.toml --id {node} --data data/{node}")


def write(name, lines):
    with open(f"{root}/{name}", "w") as file:
        file.write("".join(line + "\n" for line in lines))


def log(name):
    return open(f"{root}/{name}.log").read()


def roles():
    shards = json.loads(run("status --dir prod --json").stdout or '{"shards": []}')["shards"]
    return {node["id"]: node["role"] for shard in shards for node in shard["nodes"]}


def serve(*nodes):
    return eventually(30, lambda: (now := roles()) and all(now.get(node) in ("leader", "follower") for node in nodes))


def install(program):
    os.symlink(program, f"{root}/next")
    os.rename(f"{root}/next", f"{root}/skein")


def case():
    install(OLD)
    write("hosts", ["127.0.0.2 a", "127.0.0.3 b", "127.0.0.4 c"])
    init = f"init --hosts hosts --shards 1 --port {PORT}"
    plan = [line.split() for line in must(f"{init} --plan", OLD).splitlines()]
    os.mkdir(f"{root}/data")
    write("founders", [f"{host} {node} {must(f'format data/{node}', OLD)}" for host, node in plan])
    must(f"{init} --founders founders --out prod --memory 64MiB --insecure", OLD)
    nodes = [node for _, node in plan]
    for node in nodes:
        start(node)
    assert serve(*nodes)
    old, peer = dict(plan)["127.0.0.4"], dict(plan)["127.0.0.3"]
    write("spares", [f"{SPARE}:{PORT} c"])
    spare = f"spare --listen {SPARE}:{PORT} --dir etc"
    spawn("spare", spare, OLD if STALE == "spare" else SKEIN)
    spawn("healer", "heal --dir prod --spares spares --after 5s", OLD if STALE == "healer" else SKEIN)

    install(SKEIN)
    must("restart --dir prod")
    assert "Level 3" in must("upgrade --dir prod --finalize")

    kill(old)
    assert running["spare"].wait(40) == 0
    new = must(spare)
    # The spare's host is down now, and has not started its node.
    start(old)
    assert serve(old)
    said = must(f"replace --dir prod {old} --cancel")
    print(said)
    assert "is withdrawn" in said
    kill("healer", peer)
    assert eventually(20, lambda: "leader" in roles().values())

    start(new, "etc")
    has_ended = eventually(10, lambda: running[old].poll() is not None)
    if has_ended:
        print(log(old).splitlines()[-1])
        time.sleep(5)
        print(run("status --dir prod").stdout)
    promise(not has_ended, f"the claim of {new} was made and withdrawn at level 3, yet the sound {old} was shut out for good")
    return f"{old} still serves"


try:
    verdict(case)
finally:
    kill(*list(running))
    shutil.rmtree(root)
