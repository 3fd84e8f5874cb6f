package meridian.frontend.clearing;

import static meridian.frontend.clearing.TraderRequest.require;

import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.Tag;

/** The standard's fields that the venue cannot honour. An order that had one ignored would trade in a way that its sender has not asked for. */
final class UnsupportedTerms {
    private static final int[] NEVER = {
        110, // MinQty
        168, // EffectiveTime
        210, // MaxShow
        336, // TradingSessionID
        625, // TradingSessionSubID
        388, // DiscretionInst
        847, // TargetStrategy
        193, // SettlDate2
    };

    /** Engines fill in a 0, which asks for nothing. */
    private static final int[] ONLY_AS_ZERO = {
        78, // NoAllocs
        192, // OrderQty2
        640, // Price2
        211, // PegOffsetValue
        218, // Spread
        232, // NoStipulations
        236, // Yield
        389, // DiscretionOffsetValue
        516, // OrderPercent
        849, // ParticipationRate
        854, // QtyType, where 0 means units
        957, // NoStrategyParameters
    };

    private static final int[] OF_LATER_VERSIONS = Stream.of(
                    IntStream.rangeClosed(1082, 1090), // From SecondaryDisplayQty to MaxPriceLevels.
                    IntStream.rangeClosed(1100, 1114), // TriggeringInstruction.
                    IntStream.of(
                            1092, // PriceProtectionScope
                            1094, // PegPriceType
                            1138, // DisplayQty
                            1385, // ContingencyType
                            1629, // ExposureDuration
                            2362)) // SelfMatchPreventionID
            .flatMapToInt(tags -> tags)
            .filter(tag -> tag != Tag.TRIGGER_PRICE_TYPE)
            .toArray();

    private static final int SETTL_TYPE = 63;
    private static final int FOREX_REQ = 121;
    private static final int PRICE_TYPE = 423;
    private static final Pattern ZERO = Pattern.compile("0+(\\.0*)?");
    private static final Pattern REGULAR_OR_CASH = Pattern.compile("[01]");
    private static final Pattern PER_UNIT = Pattern.compile("2");

    private UnsupportedTerms() {}

    static void refuse(FixMessage order) {
        for (int tag : NEVER) {
            require(!order.has(tag), tag);
        }
        for (int tag : ONLY_AS_ZERO) {
            allowOnly(order, tag, ZERO);
        }
        allowOnly(order, SETTL_TYPE, REGULAR_OR_CASH);
        allowOnly(order, PRICE_TYPE, PER_UNIT);
        require(!order.flag(FOREX_REQ), FOREX_REQ);
        if (order.hasLaterFields()) {
            for (int tag : OF_LATER_VERSIONS) {
                require(order.laterField(tag).isEmpty(), tag);
            }
        }
    }

    private static void allowOnly(FixMessage order, int tag, Pattern values) {
        require(!order.has(tag) || values.matcher(order.text(tag)).matches(), tag);
    }
}
