package meridian.delivery.topics;

import java.util.Map;
import java.util.Set;
import meridian.delivery.Question;
import meridian.protocol.fix.ExecutionReport.Notation;
import meridian.protocol.sbe.InstrumentReportEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A question, with no body, for how each listed instrument's and asset's numbers are written in FIX. */
public final class Notations {
    public static final int TOPIC = Question.FIRST_OWN_TOPIC;

    private static final int PRICE_DECIMALS = 4;
    private static final int QUANTITY_DECIMALS = 5;
    private static final int QUOTE_DECIMALS = 6;
    private static final int DELISTED = 7;
    private static final int SYMBOL = 8;
    private static final int ENTRY_BYTES = SYMBOL + Integer.BYTES + InstrumentReportEncoder.symbolLength();

    private Notations() {}

    /** An instrument's key is its ID. An asset's notation has only a symbol, and its decimals as those of money. */
    public static int keyOfAsset(int assetId) {
        return -assetId;
    }

    /** The notation of an instrument's base asset is repeated under this key, except by a replica of release 0.4.0. */
    public static int keyOfBase(int instrumentId) {
        return Integer.MIN_VALUE + 2 * instrumentId;
    }

    /** Likewise. */
    public static int keyOfQuote(int instrumentId) {
        return keyOfBase(instrumentId) + 1;
    }

    public static DirectBuffer encode(Map<Integer, Notation> byKey, Set<Integer> delisted) {
        UnsafeBuffer answer = new UnsafeBuffer(new byte[byKey.size() * ENTRY_BYTES]);
        int at = 0;
        for (Map.Entry<Integer, Notation> entry : byKey.entrySet()) {
            Notation notation = entry.getValue();
            answer.putInt(at, entry.getKey());
            answer.putByte(at + PRICE_DECIMALS, (byte) notation.priceDecimals());
            answer.putByte(at + QUANTITY_DECIMALS, (byte) notation.quantityDecimals());
            answer.putByte(at + QUOTE_DECIMALS, (byte) notation.quoteDecimals());
            answer.putByte(at + DELISTED, (byte) (delisted.contains(entry.getKey()) ? 1 : 0));
            answer.putStringAscii(at + SYMBOL, notation.symbol());
            at += ENTRY_BYTES;
        }
        return answer;
    }

    public static void decode(
            DirectBuffer answer, int offset, int length, Map<Integer, Notation> into, Set<Integer> delisted) {
        for (int at = offset; at < offset + length; at += ENTRY_BYTES) {
            if (answer.getByte(at + DELISTED) != 0) {
                delisted.add(answer.getInt(at));
            }
            into.put(
                    answer.getInt(at),
                    new Notation(
                            answer.getStringAscii(at + SYMBOL),
                            answer.getByte(at + PRICE_DECIMALS),
                            answer.getByte(at + QUANTITY_DECIMALS),
                            answer.getByte(at + QUOTE_DECIMALS)));
        }
    }
}
