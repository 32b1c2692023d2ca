// Jedis in cluster mode has no transactions of its own, but lends its connection to a shard's leader.
// Charges three riders, each exactly once: java -cp 'target/dependency/*' Cluster.java ORDER UNIX_MS

import java.net.URI;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.Transaction;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;
import redis.clients.jedis.util.JedisClusterCRC16;

public class Cluster {
    static long charge(RedisClusterClient db, String rider, String order, String sent) throws Exception {
        while (true) {
            try (var leader = db.getConnectionFromSlot(JedisClusterCRC16.getSlot(rider)); var block = new Transaction(leader)) {
                block.sendCommand("ONCE"::getBytes, "{" + rider + "}:" + order, "SENT", sent);
                var left = block.decrBy("wallet:{" + rider + "}", 10);
                block.incrBy("points:{" + rider + "}", 1);
                block.exec();
                return left.get();
            } catch (JedisDataException error) {
                if (!error.getMessage().startsWith("REFUSED")) throw error;
            } catch (JedisException error) {
                // It may or may not have gone through. ONCE makes it safe to ask again.
            }
            Thread.sleep(100);
            db.refreshClusterTopology();
        }
    }

    public static void main(String[] args) throws Exception {
        var url = URI.create(System.getenv().getOrDefault("SKEIN_URL", "redis://127.0.0.1:6379"));
        try (var db = RedisClusterClient.create(new HostAndPort(url.getHost(), url.getPort()))) {
            for (var rider : new String[] {"ann", "bob", "eve"}) {
                System.out.println(rider + " " + charge(db, rider, args[0], args[1]));
            }
        }
    }
}
