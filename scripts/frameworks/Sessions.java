// Keeps Spring's indexed sessions with their default settings, for ever. Each is saved and found by its user, and then every other one
// is deleted while the rest expire. It prints `made NUMBER`, and `deleted NUMBER` or `expired NUMBER` for each of Spring's events.
import java.time.Duration;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.context.event.EventListener;
import org.springframework.dao.DataAccessException;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import org.springframework.session.FindByIndexNameSessionRepository;
import org.springframework.session.Session;
import org.springframework.session.data.redis.RedisIndexedSessionRepository;
import org.springframework.session.data.redis.config.annotation.web.http.EnableRedisIndexedHttpSession;
import org.springframework.session.events.SessionDeletedEvent;
import org.springframework.session.events.SessionDestroyedEvent;

@EnableRedisIndexedHttpSession
public class Sessions {
    @EventListener
    public void onEnd(SessionDestroyedEvent event) {
        Session session = event.getSession();
        System.out.println((event instanceof SessionDeletedEvent ? "deleted " : "expired ") + session.getAttribute("number"));
    }

    static <S extends Session> void make(FindByIndexNameSessionRepository<S> sessions, int number) {
        S session = sessions.createSession();
        session.setAttribute("number", number);
        session.setAttribute(FindByIndexNameSessionRepository.PRINCIPAL_NAME_INDEX_NAME, "user" + number);
        session.setMaxInactiveInterval(Duration.ofSeconds(number % 2 == 0 ? 600 : 1));
        sessions.save(session);
        if (number % 2 == 0) {
            if (!sessions.findByPrincipalName("user" + number).containsKey(session.getId())) {
                System.out.println("lost " + number);
            }
            sessions.deleteById(session.getId());
        }
        System.out.println("made " + number);
    }

    public static void main(String[] arguments) throws InterruptedException {
        var settings = LettuceConnectionFactory.createRedisConfiguration(System.getenv("SKEIN_URL"));
        var context = new AnnotationConfigApplicationContext();
        context.registerBean(LettuceConnectionFactory.class, () -> new LettuceConnectionFactory(settings));
        context.register(Sessions.class);
        context.refresh();
        for (int number = 0; ; number++) {
            try {
                make(context.getBean(RedisIndexedSessionRepository.class), number);
            } catch (DataAccessException error) {
                System.err.println(error);
            }
            Thread.sleep(20);
        }
    }
}
