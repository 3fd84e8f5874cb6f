package meridian.harness.feeds;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.StringTokenizer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** A trader's FIX engine. Messages are written as fields with bars between them. */
abstract class TradersEngine implements AutoCloseable {
    /** All but TestRequests, Logons, gap fills and heartbeats that answer nothing. */
    final BlockingQueue<Map<Integer, String>> heard = new LinkedBlockingQueue<>();

    final BlockingQueue<String> testRequests = new LinkedBlockingQueue<>();

    abstract void send(String fields);

    @Override
    public abstract void close();

    static Map<Integer, String> parse(String fields) {
        Map<Integer, String> parsed = new LinkedHashMap<>();
        for (StringTokenizer each = new StringTokenizer(fields, "|\1"); each.hasMoreTokens(); ) {
            String[] field = each.nextToken().split("=", 2);
            parsed.put(Integer.valueOf(field[0]), field[1]);
        }
        return parsed;
    }

    final Map<Integer, String> next() {
        try {
            return Objects.requireNonNull(heard.poll(60, SECONDS), "no message has come");
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    /** The next messages have at least these fields. */
    final void expect(String... messages) {
        for (String fields : messages) {
            assertThat(next()).containsAllEntriesOf(parse(fields));
        }
    }

    final void hear(String message) {
        Map<Integer, String> fields = parse(message);
        if (fields.get(35).equals("1")) {
            testRequests.add(fields.get(112));
        } else if (!"A40".contains(fields.get(35)) || (fields.get(35).equals("0") && fields.containsKey(112))) {
            heard.add(fields);
        }
    }
}
