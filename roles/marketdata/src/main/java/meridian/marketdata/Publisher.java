package meridian.marketdata;

import java.util.Map;
import meridian.core.Core;
import meridian.delivery.Question;
import meridian.delivery.topics.BookRange;
import meridian.delivery.topics.FeedHistory;
import meridian.delivery.topics.FeedNumbers;
import meridian.delivery.topics.Query;
import meridian.delivery.topics.WholeQuery;
import meridian.marketdata.display.Display;
import meridian.platform.NodeRole;
import meridian.protocol.Channel;
import meridian.replica.ReplicaContext;
import meridian.replica.Role;
import meridian.replica.serve.BookStates;
import meridian.replica.serve.FrontEnds;
import meridian.replica.serve.PacedLooks;
import meridian.replica.serve.Queries;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;

/** Sends every instrument's feed to the front ends, and reads books for them. It answers queries too, for when no risk replica does. */
final class Publisher implements Role {
    private static final int FEED_NUMBERS_MICROS = 20;

    private final FrontEnds frontEnds;
    private final PacedLooks looks;
    private final PacedLooks operators;
    private final Queries queries;
    private final Display display;
    private final BookStates books;

    /** For the core's thread. */
    private final LongArrayList scratch = new LongArrayList();

    Publisher(ReplicaContext replica) {
        looks = new PacedLooks(replica);
        display = new Display(replica);
        books = new BookStates(replica);
        frontEnds = new FrontEnds(
                replica,
                NodeRole.MARKETDATA,
                Channel.FEED,
                Map.of(
                        BookRange.TOPIC,
                        this::readRange,
                        FeedNumbers.TOPIC,
                        this::readNumbers,
                        FeedHistory.TOPIC,
                        this::readHistory,
                        Query.TOPIC,
                        this::answer,
                        WholeQuery.TOPIC,
                        this::answer));
        frontEnds.outlets().proveOutputBy(replica::certified, replica::chainAt);
        operators = new PacedLooks(replica);
        // This may be a witness, so traders' queries share the time that their reading of books has.
        queries = new Queries(frontEnds, looks, looks, operators);
    }

    @Override
    public void onOutput(Channel channel, int instrumentId, long number, DirectBuffer message, int offset, int length) {
        display.onFeed(instrumentId, message, offset);
        frontEnds.outlets().sendToAll(instrumentId, number, message, offset, length);
    }

    /** As the gateway does, or traders would hear of their own fills a hop before everybody else. */
    @Override
    public boolean takesUncertified() {
        return frontEnds.outlets().allCompare();
    }

    @Override
    public int poll(long nowNanos) {
        books.poll(nowNanos);
        return frontEnds.outlets().poll(nowNanos)
                + looks.poll(nowNanos)
                + operators.poll(nowNanos)
                + display.poll(nowNanos);
    }

    @Override
    public long idleNanos() {
        return looks.idleNanos(operators.idleNanos(Role.super.idleNanos()));
    }

    @Override
    public void close() {
        frontEnds.outlets().close();
    }

    private void readNumbers(Question question) {
        looks.add(question, FEED_NUMBERS_MICROS, Publisher::feedNumbers, FeedNumbers::encode);
    }

    private void readHistory(Question question) {
        int instrumentId = FeedHistory.instrumentId(question.body());
        looks.add(question, 1, core -> core.control().feedHistory(instrumentId), FeedHistory::answer);
    }

    private void readRange(Question question) {
        BookRange range = BookRange.decode(question.body());
        looks.add(question, BookReader.expectedMicros(range), core -> BookReader.read(core, range, scratch), found -> {
            looks.charge(BookReader.furtherMicros(range, found));
            return found.encode();
        });
    }

    private void answer(Question question) {
        queries.onQuestion(question);
    }

    private static long[] feedNumbers(Core core) {
        long[] numbers = new long[Core.MAX_INSTRUMENT_ID + 1];
        for (int id = 1; id < numbers.length; id++) {
            numbers[id] = core.lastNumber(Channel.FEED, id);
        }
        return numbers;
    }
}
