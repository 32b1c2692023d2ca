#!/usr/bin/env python3
"""While its queue's shard is down, a Sidekiq worker loses one scheduled job at each poll.

It removes the job from `schedule`, whose shard is up, and only logs the refusal of the push. CONTROL=1 kills only the leader. It needs sidekiq.
"""
import binascii
import os
import subprocess
import time
from pathlib import Path

from harness import Cluster, eventually, promise, verdict

JOBS = 20
PROGRAM = """
require "sidekiq"
$stdout.sync = true
Sidekiq.options[:poll_interval_average] = 1
class Mail
  include Sidekiq::Worker
  def perform(number) = $stdout.write("done #{number}\\n")
end
ARGV.each { |n| Mail.perform_in(1, n) } if $PROGRAM_NAME == __FILE__
"""


def case() -> str:
    victims = ["s1a"] if os.environ.get("CONTROL") else ["s1a", "s1b"]
    with Cluster(2) as cluster:
        cluster.must("move", "--slots", "0-16383", "--to", 0)
        cluster.must("move", "--slots", binascii.crc_hqx(b"queue:default", 0) % 16384, "--to", 1)
        log = Path(cluster.root, "log")
        Path(cluster.root, "mail.rb").write_text(PROGRAM)
        os.environ["REDIS_URL"] = "redis://" + cluster.nodes["s0a"]["client"]
        subprocess.run(["ruby", "mail.rb", *map(str, range(JOBS))], cwd=cluster.root, check=True, capture_output=True)
        assert cluster.ask("s0a", "ZCARD", "schedule") == JOBS
        cluster.fault("kill", *victims)
        time.sleep(4)
        worker = subprocess.Popen(["sidekiq", "-r", "./mail.rb"], cwd=cluster.root, stdout=log.open("w"), stderr=subprocess.STDOUT)
        try:
            assert eventually(120, lambda: cluster.ask("s0a", "ZCARD", "schedule") in range(JOBS - 2))
            cluster.fault("restart", *victims)
            assert eventually(120, lambda: cluster.ask("s0a", "EXISTS", "schedule", "retry", "queue:default") == 0)
            eventually(10, lambda: log.read_text().count("\ndone ") == JOBS)
        finally:
            worker.kill()
            worker.wait()
        done = log.read_text().count("\ndone ")
        assert done > 0
        promise(done == JOBS, f"only {done} of {JOBS} scheduled jobs ran, and no other is stored")
        return "every job ran"


verdict(case)
