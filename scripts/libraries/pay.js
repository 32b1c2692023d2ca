// As pay.py, with ioredis.
import Redis from "ioredis";

const [mode, resends, wallet] = process.argv.slice(2);
const db =
  mode === "cluster"
    ? new Redis.Cluster([process.env.SKEIN_URL], resends === "off" ? { retryDelayOnFailover: 0 } : {})
    : new Redis(process.env.SKEIN_URL, resends === "off" ? { autoResendUnfulfilledCommands: false } : {});
await db.decrby(wallet, 120).catch(() => {});
db.disconnect();
