// ioredis in cluster mode goes straight to each shard's leader, but keeps a transaction to one {tag}.
import Redis from "ioredis";

const db = new Redis.Cluster([process.env.SKEIN_URL ?? "redis://127.0.0.1:6379"]);
for (const rider of ["ann", "bob", "eve"]) {
  await db.multi().decrby(`wallet:{${rider}}`, 10).incrby(`points:{${rider}}`, 1).exec();
  console.log(rider, await db.get(`wallet:{${rider}}`));
}
db.disconnect();
