package meridian.sequencer.apply;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.disk.SharedDisk;
import meridian.platform.net.Network;
import meridian.protocol.links.Feed;
import meridian.stream.block.Timelines;
import meridian.stream.net.Source;

/**
 * The relays that an operator has had the venue go on without, each until it has rejoined. Such a relay may be in a timeline that
 * the sequencers never knew, and then nothing else shows that its records were given up.
 */
public final class LostRelays {
    public static final String FILE = "lost-relays";

    private static final Pattern LINE = Pattern.compile("(?m)^(\\d{1,4}) (\\d{1,9})$");

    private final Node node;
    private final Path file;

    /** How many timelines there were when the venue went on without the relay. */
    private final Map<NodeConfig, Integer> timelinesBefore = new ConcurrentHashMap<>();

    private final Map<NodeConfig, Source> watched = new HashMap<>();

    LostRelays(Node node) {
        this.node = node;
        file = node.config().directory().resolve(FILE);
        try {
            LINE.matcher(Files.exists(file) ? Files.readString(file, ISO_8859_1) : "")
                    .results()
                    .forEach(line -> node.cluster()
                            .node(Integer.parseInt(line.group(1)))
                            .ifPresent(relay -> timelinesBefore.put(relay, Integer.parseInt(line.group(2)))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Blocks on the disk. */
    public void add(Collection<NodeConfig> relays, Timelines soFar) throws IOException {
        if (!relays.isEmpty()) {
            relays.forEach(relay -> timelinesBefore.put(relay, soFar.all().size()));
            save();
        }
    }

    /** Whether a timeline has begun without the relay, which has yet to hear of that one. For any thread. */
    boolean isLeftBehind(NodeConfig relay, Timelines theirs, Timelines committed) {
        int next = timelinesBefore.getOrDefault(relay, Integer.MAX_VALUE);
        return next < committed.all().size()
                && !theirs.all().contains(committed.all().get(next));
    }

    /** What a relay takes after it has rejoined is not the operator's to have given up. For the consensus thread. */
    void forgetThoseThatRejoin(Network network, Timelines committed, long nowNanos) {
        timelinesBefore.forEach((relay, before) -> {
            Source source =
                    watched.computeIfAbsent(relay, unwatched -> new Source(node.clock(), network, relay.peerAddress()));
            source.follow(Feed.STATUS, 1, nowNanos);
            if (before < committed.all().size() && source.timelines().equals(committed)) {
                watched.remove(relay).close();
                timelinesBefore.remove(relay, before);
                node.background().execute(this::saveOrHalt);
            }
        });
    }

    private void saveOrHalt() {
        try {
            save();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized void save() throws IOException {
        SharedDisk.replace(
                file,
                timelinesBefore.entrySet().stream()
                        .map(lost -> lost.getKey().id() + " " + lost.getValue() + "\n")
                        .collect(Collectors.joining())
                        .getBytes(ISO_8859_1));
    }
}
