package meridian.frontend.web;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The private streams. Each key has its own, so that revoking a key ends what it hears. For any thread. */
final class AccountStreams {
    private final AccountStream.Sources sources;
    private final Map<Key, AccountStream> streams = new HashMap<>();

    AccountStreams(AccountStream.Sources sources) {
        this.sources = sources;
    }

    void join(Key key, AccountStream.Listener listener) {
        sources.thread()
                .execute(() -> streams.computeIfAbsent(
                                key, first -> new AccountStream(key, sources, () -> streams.remove(key)))
                        .add(listener));
    }

    void leave(Key key, AccountStream.Listener listener) {
        sources.thread()
                .execute(() -> Optional.ofNullable(streams.get(key)).ifPresent(stream -> stream.remove(listener)));
    }
}
