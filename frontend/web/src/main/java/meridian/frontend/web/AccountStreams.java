package meridian.frontend.web;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.client.shared.DutyLoop;

/** The private streams. Each key has its own, so that revoking a key ends what it hears. For any thread. */
final class AccountStreams {
    private final AccountStream.Sources sources;
    private final KeyThreads<Map<Key, AccountStream>> threads;

    AccountStreams(List<DutyLoop> loops, AccountStream.Sources sources) {
        this.sources = sources;
        threads = new KeyThreads<>(loops, HashMap::new);
    }

    void join(Key key, AccountStream.Listener listener) {
        threads.execute(
                key,
                (loop, streams) -> streams.computeIfAbsent(
                                key, first -> new AccountStream(key, loop, sources, () -> streams.remove(key)))
                        .add(listener));
    }

    void leave(Key key, AccountStream.Listener listener) {
        threads.execute(
                key,
                (loop, streams) -> Optional.ofNullable(streams.get(key)).ifPresent(stream -> stream.remove(listener)));
    }
}
