// Jedis in cluster mode goes straight to each shard's leader, but has no transactions: only commands on one {tag}.

import java.net.URI;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClusterClient;

public class Cluster {
    public static void main(String[] args) {
        var url = URI.create(System.getenv().getOrDefault("SKEIN_URL", "redis://127.0.0.1:6379"));
        try (var db = RedisClusterClient.create(new HostAndPort(url.getHost(), url.getPort()))) {
            for (var rider : new String[] {"ann", "bob", "eve"}) {
                db.decrBy("wallet:{" + rider + "}", 10);
                db.incrBy("points:{" + rider + "}", 1);
                System.out.println(rider + " " + db.get("wallet:{" + rider + "}"));
            }
        }
    }
}
