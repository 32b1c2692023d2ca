// ioredis in cluster mode goes straight to each shard's leader, but keeps a transaction to one {tag}.
// Charges three riders, each exactly once: node cluster.js ORDER UNIX_MS
import { setTimeout as sleep } from "node:timers/promises";
import Redis from "ioredis";

const db = new Redis.Cluster([process.env.SKEIN_URL ?? "redis://127.0.0.1:6379"]);

async function charge(rider, order, sent) {
  for (;;) {
    try {
      const block = db.multi().call("ONCE", `{${rider}}:${order}`, "SENT", sent);
      const [, [, left]] = await block.decrby(`wallet:{${rider}}`, 10).incrby(`points:{${rider}}`, 1).exec();
      return left;
    } catch (error) {
      if (error.name === "ReplyError" && !error.message.startsWith("REFUSED")) throw error;
      await sleep(100); // It was refused, or may or may not have gone through. ONCE makes it safe to ask again.
    }
  }
}

for (const rider of ["ann", "bob", "eve"]) console.log(rider, await charge(rider, ...process.argv.slice(2)));
db.disconnect();
