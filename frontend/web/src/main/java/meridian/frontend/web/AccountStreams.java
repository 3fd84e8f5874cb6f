package meridian.frontend.web;

import java.util.Optional;

/** The private streams. Each key has its own, so that revoking a key ends what it hears. For any thread. */
final class AccountStreams {
    private final AccountStream.Sources sources;

    AccountStreams(AccountStream.Sources sources) {
        this.sources = sources;
    }

    void join(Key key, AccountStream.Listener listener) {
        ServerThread home = key.home();
        home.duties.execute(() -> home.streams
                .computeIfAbsent(
                        key, first -> new AccountStream(key, home.duties, sources, () -> home.streams.remove(key)))
                .add(listener));
    }

    void leave(Key key, AccountStream.Listener listener) {
        ServerThread home = key.home();
        home.duties.execute(
                () -> Optional.ofNullable(home.streams.get(key)).ifPresent(stream -> stream.remove(listener)));
    }
}
