// A socket.io server and its own client. It broadcasts for ever, and prints `heard SENDER` for each broadcast that its client gets.
// It also prints `found COUNT` for the clients of all servers.
import { createAdapter } from "@socket.io/redis-adapter";
import { Redis } from "ioredis";
import { createServer } from "node:http";
import { Server } from "socket.io";
import { io } from "socket.io-client";

const connect = () => new Redis(process.env.SKEIN_URL, { maxRetriesPerRequest: null }).on("error", () => {});
// The adapter does not wait for the reply to its PUBLISH.
process.on("unhandledRejection", (/** @type {Error} */ error) => {
  if (!error.message.startsWith("REFUSED")) throw error;
});

const http = createServer();
const server = new Server(http, { adapter: createAdapter(connect(), connect()) });
http.listen(0, "127.0.0.1", () => {
  const { port } = /** @type {import("node:net").AddressInfo} */ (http.address());
  io(`http://127.0.0.1:${port}`).on("seat", (sender) => console.log(`heard ${sender}`));
  setInterval(() => server.emit("seat", process.argv[2]), 20);
  // That times out if it has counted a server which has just gone.
  setInterval(() => server.fetchSockets().then((all) => console.log(`found ${all.length}`), () => {}), 50);
});
