package meridian.sequencer.apply;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.sbe.TimelineStartedDecoder;
import meridian.sequencer.apply.Sightings.Sighting;
import meridian.stream.block.Block;
import meridian.stream.block.HistoryEnd;
import meridian.stream.block.RecordCursor;
import meridian.stream.block.Timelines;
import meridian.stream.block.Timelines.Timeline;

/**
 * Finds the losses that a cold start has hidden. Old disks look as they would after a power cut, and a replica or a backup that knows
 * better may speak only after the election. Any thread may add a sighting, and the consensus thread of a leader asks.
 */
public final class HiddenLosses {
    private static final Set<TimelineCause> ADMISSIONS =
            Set.of(TimelineCause.Restored, TimelineCause.RecordsGivenUp, TimelineCause.Promoted);

    private final LongFunction<Optional<Block>> blocks;
    private final Executor background;

    /** By sender. */
    private final Map<Integer, HistoryEnd> newest = new ConcurrentHashMap<>();

    /** By sender, the last that was found to need nothing more. */
    private final Map<Integer, HistoryEnd> admitted = new ConcurrentHashMap<>();

    private CompletableFuture<Optional<Sighting>> search;
    private Timelines searched;

    /** @param blocks gives the block that holds a record, and may read the disk */
    HiddenLosses(LongFunction<Optional<Block>> blocks, Executor background) {
        this.blocks = blocks;
        this.background = background;
    }

    void add(int senderId, HistoryEnd seen) {
        newest.put(senderId, seen);
    }

    /**
     * A record that somebody has seen and the history lacks, although no timeline since has said that records may be lost. Never blocks, so
     * the answer comes at a later call.
     *
     * @param history every timeline of it has begun in the stream
     */
    public Optional<Sighting> find(Timelines history) {
        if (search == null || !history.equals(searched)) {
            List<Map.Entry<Integer, HistoryEnd>> foreign = newest.entrySet().stream()
                    .filter(seen -> history.idAt(seen.getValue().sequence())
                            != seen.getValue().timelineId())
                    .filter(seen -> !seen.getValue().equals(admitted.get(seen.getKey())))
                    .map(seen -> Map.entry(seen.getKey(), seen.getValue()))
                    .toList();
            searched = history;
            search = foreign.isEmpty()
                    ? null
                    : CompletableFuture.supplyAsync(() -> firstHidden(foreign, history), background);
        }
        if (search == null || !search.isDone()) {
            return Optional.empty();
        }
        Optional<Sighting> found = search.join();
        search = null;
        return found;
    }

    private Optional<Sighting> firstHidden(List<Map.Entry<Integer, HistoryEnd>> foreign, Timelines history) {
        for (Map.Entry<Integer, HistoryEnd> seen : foreign) {
            if (isHidden(seen.getValue(), history)) {
                return Optional.of(new Sighting(seen.getKey(), seen.getValue().sequence()));
            }
            admitted.put(seen.getKey(), seen.getValue());
        }
        return Optional.empty();
    }

    /**
     * A timeline that the history never knew may have parted from it anywhere up to the record, so any loss that has been admitted may be
     * that one.
     */
    private boolean isHidden(HistoryEnd seen, Timelines history) {
        List<Long> ids = history.all().stream().map(Timeline::id).toList();
        List<TimelineCause> causes = history.all().stream().map(this::causeOf).toList();
        boolean isKnown = ids.contains(seen.timelineId());
        int first = isKnown ? ids.indexOf(seen.timelineId()) + 1 : ids.indexOf(history.idAt(seen.sequence()));
        return causes.subList(Math.max(0, Math.min(first, ids.size() - 1)), ids.size()).stream()
                        .allMatch(TimelineCause.ColdStart::equals)
                && (isKnown || causes.stream().noneMatch(ADMISSIONS::contains));
    }

    /** {@code NULL_VAL} if the stream no longer goes back so far. */
    private TimelineCause causeOf(Timeline timeline) {
        AtomicReference<TimelineCause> cause = new AtomicReference<>(TimelineCause.NULL_VAL);
        blocks.apply(timeline.firstSequence())
                .ifPresent(block -> new RecordCursor()
                        .open(block, timeline.firstSequence())
                        .deliver(
                                (sequence, timeNanos, kind, writerId, payload, offset, length) ->
                                        cause.set(new TimelineStartedDecoder()
                                                .wrapAndApplyHeader(payload, offset, new MessageHeaderDecoder())
                                                .cause()),
                                1));
        return cause.get();
    }
}
