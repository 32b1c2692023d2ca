// A rush on one train from one process, with 200 orders in flight: node rush.js [ORDERS]
// They all share ioredis's one connection, and so its rounds. Each has its own token and its own answer.
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import Redis from "ioredis";

const db = new Redis(process.env.SKEIN_URL ?? "redis://127.0.0.1:6379");
const [ORDERS, IN_FLIGHT, FARE] = [Number(process.argv[2] ?? 20_000), 200, 50];
const [train, SEATS] = [`{${randomUUID()}}`, Math.floor(ORDERS * 0.8)];
const wallet = (rider) => `wallet:{${train.slice(1, -1)}-${rider}}`;

// KEYS: the train's count of seats sold, and its seats. ARGV: how many it has, the wallet, the fare and the order.
// It reads only the train. The wallet is tested and charged where it lives, so it is never fetched.
const SELL = `
  local seat = redis.call('INCR', KEYS[1])
  redis.call('REQUIRE', KEYS[1], 'LE', ARGV[1], 'ELSE', 'sold-out')
  redis.call('REQUIRE', ARGV[2], 'GE', ARGV[3], 'ELSE', 'no-funds')
  redis.call('ADD', ARGV[2], -ARGV[3])
  redis.call('HSET', KEYS[2], seat, ARGV[4])
  return seat
`;

// Repeats a request that is safe to repeat: a read, a SET of a key that nobody else uses yet, or a block with a token.
async function untilAnswered(request) {
  for (;;) {
    try {
      return await request();
    } catch (error) {
      if (error.name === "ReplyError" && !error.message.startsWith("REFUSED")) throw error;
      await sleep(100);
    }
  }
}

// Returns "sold", or the name of the requirement that was not met.
async function sell(order) {
  const once = ["ONCE", `${train}:${order}`, "SENT", Date.now()];
  const script = [SELL, 2, `sold:${train}`, `seats:${train}`, SEATS, wallet(order), FARE, order];
  try {
    await untilAnswered(() => db.multi().call(...once).eval(...script).exec());
    return "sold";
  } catch (error) {
    const [code, , name] = error.message.split(" ");
    if (code !== "DECLINED") throw error;
    return name;
  }
}

async function forEachOrder(work) {
  let next = 0;
  const worker = async () => {
    while (next < ORDERS) await work(next++);
  };
  await Promise.all(Array.from({ length: IN_FLIGHT }, worker));
}

// Every tenth rider cannot pay.
await forEachOrder((rider) => untilAnswered(() => db.set(wallet(rider), rider % 10 ? FARE : 0)));
const [counts, began] = [{ sold: 0, "no-funds": 0, "sold-out": 0 }, performance.now()];
await forEachOrder(async (order) => {
  const outcome = await sell(order);
  counts[outcome]++;
});
const seconds = (performance.now() - began) / 1000;
console.log(JSON.stringify({ ...counts, seats: await untilAnswered(() => db.hlen(`seats:${train}`)) }));
console.error(`${Math.round(ORDERS / seconds)} orders a second`);
db.disconnect();
