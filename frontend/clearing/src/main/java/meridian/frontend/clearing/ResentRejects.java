package meridian.frontend.clearing;

import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import meridian.frontend.common.Cursor;
import meridian.frontend.common.MessageRun;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.ClearingNumberReservedDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;

/**
 * Finds out which of the rejections that a firm has sent again were lost the first time. Only the stream knows: one that was heard has
 * a repeat there, usually soon after its report. So the stream is read from each report until its repeat, or to the end.
 */
final class ResentRejects {
    /** How many of its messages a firm is asked for again at each Logon. It covers 18 hours of Logons that nobody answered. */
    static final int MESSAGES_ASKED_FOR = 1 << 16;

    private static final int MESSAGES_PER_CYCLE = 1_024;

    private final Cursor cursor;
    private final LongConsumer onLost;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ClearingNumberReservedDecoder reserved = new ClearingNumberReservedDecoder();

    /** Numbers that the search has yet to come to. Those that it has already passed wait for the next. */
    private final NavigableSet<Long> named = new TreeSet<>();

    /** Reports that it has passed, and has found no repeat of so far. */
    private final NavigableSet<Long> unrepeated = new TreeSet<>();

    private int taken;

    /** @param onLost is given the number of each report that has no repeat */
    ResentRejects(Cursor cursor, LongConsumer onLost) {
        this.cursor = cursor;
        this.onLost = onLost;
    }

    /** Returns false if the firm has sent more than it was asked for. */
    boolean add(long number) {
        if (taken == MESSAGES_ASKED_FOR) {
            return false;
        }
        taken++;
        named.add(number);
        return true;
    }

    boolean isSearching() {
        return !named.isEmpty() || !unrepeated.isEmpty();
    }

    void poll(long nowNanos) {
        for (int left = MESSAGES_PER_CYCLE; left > 0 && isSearching() && step(nowNanos); left--) {
            if (!isSearching()) {
                cursor.stop();
            }
        }
    }

    void close() {
        cursor.stop();
    }

    /** Returns false if it has to wait. */
    private boolean step(long nowNanos) {
        if (unrepeated.isEmpty() && cursor.next() != named.first()) {
            cursor.stop();
            cursor.seek(named.first());
        }
        long number = cursor.next();
        if (!cursor.isBehind()) {
            named.tailSet(number).clear(); // No such report has been made.
            unrepeated.forEach(onLost::accept);
            unrepeated.clear();
            return true;
        }
        MessageRun run = cursor.fetch(nowNanos);
        if (run != null) {
            read(number, run.bytes(), run.offset(number));
            cursor.seek(number + 1);
        } else if (cursor.oldestRetained() != 0) {
            long retained = Math.max(number + 1, cursor.oldestRetained());
            named.headSet(retained).clear();
            unrepeated.clear();
        } else {
            return false;
        }
        return true;
    }

    /** A repeat that is rejected is not repeated again, so only a fill counts. */
    private void read(long number, DirectBuffer message, int offset) {
        boolean isNamed = named.remove(number);
        if (Envelope.templateId(message, offset) != ClearingFillDecoder.TEMPLATE_ID) {
            unrepeated.remove(
                    -reserved.wrapAndApplyHeader(message, offset, header).token());
        } else if (isNamed) {
            unrepeated.add(number);
        }
    }
}
