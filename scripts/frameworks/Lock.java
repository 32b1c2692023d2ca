// Competes for a Redisson lock for ever, and prints `held FROM UNTIL` as the locks in ../libraries do.
import java.util.concurrent.TimeUnit;
import org.redisson.Redisson;
import org.redisson.client.RedisException;
import org.redisson.config.Config;

public class Lock {
    static final long LEASE_NS = 10_000_000_000L;

    public static void main(String[] arguments) throws InterruptedException {
        var config = new Config();
        config.useSingleServer().setAddress(System.getenv("SKEIN_URL"));
        var lock = Redisson.create(config).getLock(arguments[0]);
        while (true) {
            try {
                long end = System.nanoTime() + LEASE_NS;
                lock.lock(LEASE_NS, TimeUnit.NANOSECONDS);
                long got = System.nanoTime();
                Thread.sleep(5);
                System.out.println("held " + got + " " + Math.min(System.nanoTime(), end));
                lock.unlock();
            } catch (RedisException | IllegalMonitorStateException error) {
                System.err.println(error);
            }
            Thread.sleep(20);
        }
    }
}
