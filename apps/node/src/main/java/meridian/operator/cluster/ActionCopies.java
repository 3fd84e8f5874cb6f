package meridian.operator.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.operator.OperatorException;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.config.ConfigException;
import meridian.platform.node.LiveNode;
import meridian.stream.ingress.ActionRecorder;
import meridian.stream.ingress.ActionRecorder.Note;

/**
 * Lets the record of an action outlive its node's disk. One that is not sequenced at once is copied to the other nodes, and the
 * action is refused unless another machine then has it. Each offers its copy back until the node, perhaps on a new disk, says that it is in the sequence. Front
 * ends face strangers, and so are trusted with no other node's notes.
 */
public final class ActionCopies {
    private static final String KEEP = "keep-action";
    private static final String TAKE_BACK = "take-action-back";
    private static final String NOTE = "note";
    private static final String SEQUENCED = "sequenced";

    private static final long SEQUENCE_PATIENCE_MILLIS = 200;
    private static final long COPY_PATIENCE_MILLIS = 1_000;
    /** For the first copy on another machine, which may be starting or busy. */
    private static final long LAST_PATIENCE_MILLIS = 4_000;

    private static final long ROUND_MILLIS = 1_000;
    private static final int MOST_KEPT_FOR_EACH = ActionRecorder.MAX_TAKEN_BACK;
    /** The other places are closed to repeats, or a script that keeps trying one command would lock out those that end the outage. */
    private static final int PLACES_FOR_ANY = MOST_KEPT_FOR_EACH / 2;

    private static final int MOST_IN_THE_SAME_WORDS = 16;

    private record Offer(Supplier<Optional<NodeConfig>> keeper, Note note, Consumer<NodeConfig> onKept) {}

    private final Map<Integer, Deque<Offer>> backlogs = new HashMap<>();
    private final LiveNode node;
    private final ActionRecorder recorder;
    private final Path directory;
    private final Supplier<ClusterConfig> fileOnDisk;
    private final AtomicBoolean handingBack = new AtomicBoolean();
    private volatile ClusterConfig cluster;

    private ActionCopies(LiveNode node, Supplier<ClusterConfig> fileOnDisk) {
        this.fileOnDisk = fileOnDisk;
        this.node = node;
        recorder = ActionRecorder.start(node);
        directory = node.config().directory().resolve("action-copies");
        cluster = node.cluster();
    }

    /** Starts to record this node's actions, and to keep those of others. Blocks on the disk. */
    public static ActionCopies start(LiveNode node, Supplier<ClusterConfig> fileOnDisk) {
        ActionCopies copies = new ActionCopies(node, fileOnDisk);
        node.admin().recordActionsWith(copies::record);
        node.admin().peerAction(TAKE_BACK, copies::takeBack);
        if (!node.config().isFrontEnd()) {
            node.admin().peerAction(KEEP, copies::keep);
            copies.startHandingBack();
        }
        return copies;
    }

    /** Takes the addresses of a newer cluster file. */
    public void follow(ClusterConfig newer) {
        cluster = newer;
    }

    private void record(String operator, String action) {
        Note note = recorder.record(operator, action);
        await(note.sequenced(), SEQUENCE_PATIENCE_MILLIS);
        if (!note.sequenced().isDone() && !copy(note)) {
            throw new OperatorException(
                    "nothing was done, since no other machine could be given the record of it."
                            + " Start a sequencer, relay or replica on one, or mend the way there. If this command was tried very often,"
                            + " give it as another operator or with another --reason if it takes one, or make room in that node's action-copies/");
        }
    }

    /** Returns whether the note is as safe as this cluster can make it. Its site's nodes may all share one machine. */
    private boolean copy(Note note) {
        ClusterConfig newest = newestFile();
        List<NodeConfig> keepers = newest.nodes().stream().filter(this::mayKeep).toList();
        boolean oneMachine =
                keepers.stream().filter(node.config()::sharesASiteWith).allMatch(this::isNeighbour);
        CompletableFuture<Void> safe = note.sequenced().copy();
        Consumer<NodeConfig> onKept = keeper -> {
            if (oneMachine || !isNeighbour(keeper)) {
                safe.complete(null);
            }
        };
        List<CompletableFuture<Void>> tries = new ArrayList<>();
        cluster.nodes().stream()
                .filter(this::mayKeep)
                .forEach(keeper ->
                        tries.add(leaveWith(keeper.id(), new Offer(() -> cluster.node(keeper.id()), note, onKept))));
        // If all the others have moved, the action that says so must still be possible.
        keepers.stream()
                .filter(keeper -> !cluster.nodes().contains(keeper))
                .forEach(moved -> tries.add(leaveWith(moved.id(), new Offer(() -> Optional.of(moved), note, onKept))));
        await(CompletableFuture.allOf(tries.toArray(CompletableFuture[]::new)), COPY_PATIENCE_MILLIS);
        if (!keepers.isEmpty()) {
            await(safe, LAST_PATIENCE_MILLIS);
        }
        return safe.isDone() || keepers.isEmpty();
    }

    private ClusterConfig newestFile() {
        try {
            return fileOnDisk.get();
        } catch (ConfigException unreadable) {
            return cluster;
        }
    }

    private boolean mayKeep(NodeConfig other) {
        return !other.isFrontEnd() && other.id() != node.config().id();
    }

    private boolean isNeighbour(NodeConfig other) {
        return other.host().equals(node.config().host());
    }

    /** Completes after the first try. Further tries follow for as long as the note is not sequenced. */
    private CompletableFuture<Void> leaveWith(int keeperId, Offer offer) {
        return CompletableFuture.runAsync(
                () -> {
                    if (!make(offer)) {
                        defer(keeperId, offer);
                    }
                },
                node.background());
    }

    /** Returns whether it need not be made again. */
    private boolean make(Offer offer) {
        if (offer.note().sequenced().isDone()) {
            return true;
        }
        Optional<NodeConfig> keeper = offer.keeper().get();
        boolean kept = tell(keeper, KEEP, offer.note().message()).isPresent();
        if (kept) {
            keeper.ifPresent(offer.onKept());
        }
        return kept;
    }

    private synchronized void defer(int keeperId, Offer offer) {
        if (!backlogs.containsKey(keeperId)) {
            backlogs.put(keeperId, new ArrayDeque<>());
            afterARound(() -> offerBacklog(keeperId));
        }
        backlogs.get(keeperId).push(offer);
    }

    /** The newest goes first, since its action may be waiting. A round ends at the first refusal. */
    private void offerBacklog(int keeperId) {
        for (Offer offer = nextFor(keeperId, null); offer != null; offer = nextFor(keeperId, offer)) {
            if (!make(offer)) {
                afterARound(() -> offerBacklog(keeperId));
                return;
            }
        }
    }

    private synchronized Offer nextFor(int keeperId, Offer made) {
        Deque<Offer> backlog = backlogs.get(keeperId);
        backlog.remove(made);
        if (backlog.isEmpty()) {
            backlogs.remove(keeperId);
        }
        return backlog.peek();
    }

    private Object takeBack(String keeper, Map<String, String> parameters) {
        if (named(keeper).isFrontEnd()) {
            throw new OperatorException("a front end keeps no notes for others");
        }
        return Map.of(SEQUENCED, recorder.takeBack(noteIn(parameters), keeper));
    }

    private synchronized Object keep(String owner, Map<String, String> parameters) throws IOException {
        byte[] note = noteIn(parameters);
        int ownerId = named(owner).id();
        List<File> copies = kept().filter(file -> ownerOf(file) == ownerId).toList();
        if (copies.size() >= MOST_KEPT_FOR_EACH || copies.size() >= PLACES_FOR_ANY && isOftenAmong(copies, note)) {
            throw new OperatorException("it keeps too many notes of " + owner + " already");
        }
        ActionRecorder.save(directory.resolve(ownerId + "_" + ActionRecorder.requestedAt(note)), note);
        startHandingBack();
        return Map.of();
    }

    private boolean isOftenAmong(List<File> copies, byte[] note) {
        return copies.stream()
                        .filter(copy -> hasTheWordsOf(copy, note))
                        .limit(MOST_IN_THE_SAME_WORDS)
                        .count()
                == MOST_IN_THE_SAME_WORDS;
    }

    private boolean hasTheWordsOf(File copy, byte[] note) {
        try {
            return ActionRecorder.haveTheSameWords(read(copy), note);
        } catch (IOException | IllegalArgumentException goneOrCutShort) {
            return false;
        }
    }

    private void startHandingBack() {
        if (kept().findAny().isPresent() && handingBack.compareAndSet(false, true)) {
            afterARound(() -> {
                Set<Integer> waitedFor = new HashSet<>();
                kept().filter(file -> !waitedFor.contains(ownerOf(file)))
                        .filter(file -> !handBack(file))
                        .forEach(file -> waitedFor.add(ownerOf(file)));
                handingBack.set(false);
                startHandingBack();
            });
        }
    }

    /** Returns whether the copy is no longer needed. */
    private boolean handBack(File file) {
        try {
            byte[] note = read(file);
            ActionRecorder.requestedAt(note);
            return tell(cluster.node(ownerOf(file)), TAKE_BACK, note)
                            .filter(answer -> answer.path(SEQUENCED).asBoolean())
                            .isPresent()
                    && file.delete();
        } catch (IllegalArgumentException cutShort) {
            return file.delete(); // Its node was never told that it had been kept.
        } catch (IOException unreadable) {
            return false;
        }
    }

    /** Not while it is being written. */
    private synchronized byte[] read(File file) throws IOException {
        return Files.readAllBytes(file.toPath());
    }

    /** Nothing if the other node is silent or refuses. */
    private Optional<JsonNode> tell(Optional<NodeConfig> other, String action, byte[] note) {
        Map<String, String> parameters = Map.of(NOTE, HexFormat.of().formatHex(note));
        try {
            return other.isEmpty()
                    ? Optional.empty()
                    : Optional.of(node.newAdminClient().peerAction(node.config(), other.get(), action, parameters));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private Stream<File> kept() {
        File[] files = directory.toFile().listFiles((in, name) -> name.matches("\\d{1,4}_-?\\d+"));
        return files == null ? Stream.empty() : Stream.of(files).sorted().toList().stream();
    }

    private static int ownerOf(File copy) {
        return Integer.parseInt(copy.getName().split("_")[0]);
    }

    private NodeConfig named(String name) {
        return cluster.node(name).orElseThrow(() -> new OperatorException("the cluster has no such node"));
    }

    private static byte[] noteIn(Map<String, String> parameters) {
        return HexFormat.of().parseHex(parameters.getOrDefault(NOTE, ""));
    }

    private void afterARound(Runnable task) {
        CompletableFuture.delayedExecutor(ROUND_MILLIS, TimeUnit.MILLISECONDS, node.background())
                .execute(task);
    }

    private static void await(CompletableFuture<Void> work, long millis) {
        work.copy()
                .exceptionally(failure -> null)
                .completeOnTimeout(null, millis, TimeUnit.MILLISECONDS)
                .join();
    }
}
