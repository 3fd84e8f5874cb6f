package meridian.reference.check;

import java.util.concurrent.atomic.AtomicLongArray;
import meridian.protocol.sbe.BookTradeDecoder;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.Side;
import meridian.reference.check.Violations.Kind;
import org.agrona.DirectBuffer;

/**
 * Joins buyer, seller, market data and both drop copies on the execution ID. They must tell the same story, and each
 * must have heard of exactly the executions that concern it. The model says only whom each one concerns.
 */
final class Executions {
    private static final int KEY_BITS = 20;
    private static final long PARTIES = 0xFF;

    enum Party {
        BUYER,
        SELLER,
        MARKET,
        BUYERS_CLEARING,
        SELLERS_CLEARING;

        long bit() {
            return 1L << ordinal();
        }
    }

    @FunctionalInterface
    interface Audience {
        boolean wasListening(Party party, int key, long sequence);
    }

    private record Sighting(long executionId, Party party, long terms) {}

    private final Spill.Column owed;
    private long lastExecutionId;
    /** By execution ID: a digest of its terms, with the parties that heard of it in the low bits. */
    private AtomicLongArray heard;

    Executions(Spill.Column owed) {
        this.owed = owed;
    }

    void expect(long sequence, int key, DirectBuffer output) {
        Sighting sighting = sighting(output);
        if (sighting != null) {
            lastExecutionId = sighting.executionId;
            owed.append(sighting.executionId);
            owed.append(Stamp.of(sequence, sighting.party.ordinal() << KEY_BITS | key));
        }
    }

    void beginJoin() {
        heard = new AtomicLongArray(Math.toIntExact(lastExecutionId + 1));
    }

    void onReceived(DirectBuffer message, Violations violations) {
        Sighting sighting = sighting(message);
        if (sighting == null) {
            return;
        }
        if (sighting.executionId < 1 || sighting.executionId > lastExecutionId) {
            violations.add(Kind.EXECUTION, "%s heard of an execution that never was: %s", sighting.party, message);
            return;
        }
        long terms = sighting.terms & ~PARTIES;
        long before =
                heard.getAndUpdate((int) sighting.executionId, old -> (old == 0 ? terms : old) | sighting.party.bit());
        if (before != 0 && (before & ~PARTIES) != terms) {
            violations.add(Kind.EXECUTION, "%s disagrees with the other parties: %s", sighting.party, message);
        }
    }

    /** Returns how many executions anybody heard of. */
    long finishJoin(Audience audience, Violations violations) {
        Spill.Cursor cursor = owed.cursor();
        byte[] concerned = new byte[heard.length()];
        for (long number = 1; number < cursor.size(); number += 2) {
            int id = (int) cursor.get(number);
            long stamp = cursor.get(number + 1);
            Party party = Party.values()[Stamp.detail(stamp) >> KEY_BITS];
            int key = Stamp.detail(stamp) & (1 << KEY_BITS) - 1;
            concerned[id] |= (byte) party.bit();
            if ((heard.get(id) & party.bit()) == 0 && audience.wasListening(party, key, Stamp.sequence(stamp))) {
                violations.addAt(
                        Stamp.sequence(stamp), Kind.EXECUTION, "%s (%d) never heard of execution %d", party, key, id);
            }
        }
        long count = 0;
        for (int id = 1; id < heard.length(); id++) {
            count += heard.get(id) == 0 ? 0 : 1;
            if ((heard.get(id) & PARTIES & ~concerned[id]) != 0) {
                violations.add(Kind.EXECUTION, "execution %d reached a party that it does not concern", id);
            }
        }
        return count;
    }

    private static Sighting sighting(DirectBuffer message) {
        return switch (Messages.template(message)) {
            case OrderFilledDecoder.TEMPLATE_ID -> {
                OrderFilledDecoder fill = Messages.read(new OrderFilledDecoder(), message);
                Party party = fill.side() == Side.Buy ? Party.BUYER : Party.SELLER;
                yield new Sighting(
                        fill.executionId(), party, Stamp.mix(fill.instrumentId(), fill.price(), fill.quantity()));
            }
            case ClearingFillDecoder.TEMPLATE_ID -> {
                ClearingFillDecoder fill = Messages.read(new ClearingFillDecoder(), message);
                Party party = fill.side() == Side.Buy ? Party.BUYERS_CLEARING : Party.SELLERS_CLEARING;
                yield new Sighting(
                        fill.executionId(), party, Stamp.mix(fill.instrumentId(), fill.price(), fill.quantity()));
            }
            case BookTradeDecoder.TEMPLATE_ID -> {
                BookTradeDecoder trade = Messages.read(new BookTradeDecoder(), message);
                yield new Sighting(
                        trade.executionId(),
                        Party.MARKET,
                        Stamp.mix(trade.instrumentId(), trade.price(), trade.quantity()));
            }
            default -> null;
        };
    }
}
