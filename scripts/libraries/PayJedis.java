// As pay.py, with Jedis.

import java.net.URI;
import java.util.Set;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.UnifiedJedis;
import redis.clients.jedis.exceptions.JedisException;

public class PayJedis {
    public static void main(String[] args) {
        var url = URI.create(System.getenv("SKEIN_URL"));
        var cluster = RedisClusterClient.builder().nodes(Set.of(new HostAndPort(url.getHost(), url.getPort())));
        if (args[1].equals("off")) cluster.maxAttempts(1);
        try (UnifiedJedis db = args[0].equals("cluster") ? cluster.build() : RedisClient.create(url)) {
            db.decrBy(args[2], 120);
        } catch (JedisException error) {
            // The wallet tells what has happened.
        }
    }
}
