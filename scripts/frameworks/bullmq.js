// See ../stock_frameworks.py for the arguments and the output.
import { setTimeout as sleep } from "node:timers/promises";
import { Queue, Worker } from "bullmq";

const [role, name] = process.argv.slice(2);
const url = process.env.SKEIN_URL;
// On database 0, a tag keeps the queue on one shard.
const options = { connection: { url }, ...(url.endsWith("/0") && { prefix: "{bull}" }) };

if (role === "work") {
  // A job whose reply was lost counts as stalled after these times, and runs again.
  const impatient = { lockDuration: 3000, stalledInterval: 1000, maxStalledCount: 100 };
  new Worker(name, async (job) => console.log(`done ${job.data.number}`), { ...options, ...impatient }).on("error", console.error);
} else {
  const queue = new Queue(name, options).on("error", console.error);
  for (let number = 0; ; number++) {
    await queue.add("mail", { number }).then(() => console.log(`added ${number}`), console.error);
    await sleep(20);
  }
}
