package meridian.operator;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import meridian.client.Response;
import meridian.operator.cluster.Await;

/** Keeps all that a session is told. */
final class Inbox implements Consumer<Response> {
    private final List<Response> responses = new CopyOnWriteArrayList<>();

    @Override
    public void accept(Response response) {
        responses.add(response);
    }

    <R> List<R> all(Class<R> kind) {
        return responses.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    /** Returns all of that kind, once there are at least so many. */
    <R> List<R> await(int count, Class<R> kind) {
        Await.until(
                count + " of " + kind.getSimpleName(),
                Duration.ofMinutes(2),
                () -> Await.unless(
                        all(kind).size() >= count, "there are " + all(kind).size()));
        return all(kind);
    }
}
