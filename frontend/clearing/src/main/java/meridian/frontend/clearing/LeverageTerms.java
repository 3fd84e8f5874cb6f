package meridian.frontend.clearing;

import static meridian.frontend.clearing.TraderRequest.require;
import static meridian.frontend.clearing.TraderRequest.unusable;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.MarginMode;

/**
 * What a CollateralAssignment asks for.
 *
 * @param hundredths 0 if the leverage is to stay
 */
record LeverageTerms(int hundredths, MarginMode mode) {
    private static final Pattern LEVERAGE = Pattern.compile("[0-9]{1,5}(\\.[0-9]{1,2}0*)?");

    /** Throws {@link meridian.protocol.fix.FixFormatException} for the first field that cannot be used. */
    static LeverageTerms of(FixMessage message) {
        OrderFields.checkLeverage(message);
        // A request that names no book is for all of them.
        require(message.has(Tag.SYMBOL) || !message.has(Tag.SECURITY_ID), Tag.SYMBOL);
        String leverage = message.laterField(Tag.LEVERAGE);
        MarginMode mode = switch (message.laterField(Tag.MARGIN_MODE)) {
            case "" -> MarginMode.Unchanged;
            case "1" -> MarginMode.Cross;
            case "2" -> MarginMode.Isolated;
            default -> throw unusable(Tag.MARGIN_MODE);
        };
        if (leverage.isEmpty()) {
            require(mode != MarginMode.Unchanged, Tag.LEVERAGE);
            return new LeverageTerms(0, mode);
        }
        require(LEVERAGE.matcher(leverage).matches() && message.has(Tag.SYMBOL), Tag.LEVERAGE);
        int hundredths = new BigDecimal(leverage).movePointRight(2).intValueExact();
        require(hundredths > 0, Tag.LEVERAGE);
        return new LeverageTerms(hundredths, mode);
    }
}
