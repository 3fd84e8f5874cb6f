package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static meridian.frontend.clearing.TraderRequest.require;
import static meridian.frontend.clearing.TraderRequest.unusable;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.protocol.FixedTerms;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/** What a NewOrderSingle or an OrderCancelReplaceRequest asks for, in the venue's words. A number that it lacks is 0. */
final class OrderTerms {
    // Values of expiryNanos that are no time.
    static final long UNSTATED = 0;
    static final long NEVER = -1;
    static final long END_OF_DAY = -2;

    private static final char MARKET = '1';
    private static final char LIMIT = '2';
    private static final char STOP = '3';
    private static final char STOP_LIMIT = '4';
    private static final char IF_TOUCHED = 'J';

    private static final char PEGGED = 'P';
    private static final char DAY = '0';
    private static final char GOOD_TILL_CANCEL = '1';
    private static final char IMMEDIATE_OR_CANCEL = '3';
    private static final char FILL_OR_KILL = '4';
    private static final char GOOD_TILL_DATE = '6';

    private static final char OPEN = 'O';
    private static final char CLOSE = 'C';
    private static final String PARTICIPATE_DO_NOT_INITIATE = "6";
    private static final String DO_NOT_INCREASE = "E";
    private static final String TRAILING_STOP_PEG = "a";
    private static final Pattern EXEC_INST = Pattern.compile("[6Ea]( [6Ea])?");
    private static final Pattern OFFSET = Pattern.compile("-?([0-9]{1,18}(\\.[0-9]{0,18})?)");
    private static final int MOST_STOPS = 4;

    final OrderType type;
    final TriggerKind triggerKind;
    final TriggerSource triggerSource;
    final SelfTradeRule selfTradeRule;
    final TimeInForce timeInForce;
    final boolean isReduceOnly;
    final long expiryNanos;

    /** The expiry of an order that neither rests nor waits, which can only bring its deadline forward. */
    final long latestDeadlineNanos;

    final Attachment attachTo;
    final short attachedStops;
    /** The field that has given the trigger, which for a trailing stop is a distance. */
    final int triggerTag;

    /** The {@link FixedTerms} that a replace says its order does not have. */
    final long ruledOut;

    final BigDecimal price;
    final BigDecimal trigger;
    final BigDecimal quantity;
    final BigDecimal display;
    final BigDecimal amount;

    /** Throws {@link FixFormatException} for the first field that cannot be used. */
    OrderTerms(FixMessage message, boolean isReplace) {
        OrderFields.check(message, isReplace ? OrderFields.OF_REPLACE : OrderFields.OF_ORDER);
        char ordType = message.character(Tag.ORD_TYPE);
        triggerKind = triggerKind(ordType);
        boolean isLimit =
                ordType == LIMIT || ordType == STOP_LIMIT || (ordType == IF_TOUCHED && message.has(Tag.PRICE));
        type = isLimit ? OrderType.Limit : OrderType.Market;
        price = number(message, Tag.PRICE, isLimit);
        boolean trails = triggerKind == TriggerKind.Trailing;
        triggerTag = trails ? Tag.PEG_OFFSET_VALUE : Tag.STOP_PX;
        BigDecimal stopPrice = number(message, Tag.STOP_PX, triggerKind != TriggerKind.None && !trails);
        BigDecimal offset = pegOffset(message);
        require(trails == (offset.signum() > 0), Tag.PEG_OFFSET_VALUE);
        trigger = trails ? offset : stopPrice;
        attachTo = attachment(message, isReplace);
        attachedStops = attachedStops(message, isReplace);
        boolean isByAmount = !isReplace && message.has(Tag.CASH_ORDER_QTY);
        amount = number(message, Tag.CASH_ORDER_QTY, isByAmount);
        quantity = number(message, Tag.ORDER_QTY, !isByAmount);
        display = number(message, Tag.MAX_FLOOR, message.has(Tag.MAX_FLOOR));
        triggerSource = triggerSource(message);
        selfTradeRule = selfTradeRule(message);

        String instructions = message.has(Tag.EXEC_INST) ? message.text(Tag.EXEC_INST) : "";
        require(instructions.isEmpty() || EXEC_INST.matcher(instructions).matches(), Tag.EXEC_INST);
        require(trails == instructions.contains(TRAILING_STOP_PEG), Tag.EXEC_INST);
        isReduceOnly = closes(message) || attachTo != Attachment.None || instructions.contains(DO_NOT_INCREASE);
        boolean isPostOnly = instructions.contains(PARTICIPATE_DO_NOT_INITIATE);
        boolean statesLifetime = message.has(Tag.TIME_IN_FORCE);
        boolean statesExpiry = message.has(Tag.EXPIRE_TIME) || message.has(Tag.EXPIRE_DATE);
        char usualLifetime = isReplace && statesExpiry ? GOOD_TILL_DATE : DAY;
        char lifetime = statesLifetime ? message.character(Tag.TIME_IN_FORCE) : usualLifetime;
        timeInForce = timeInForce(lifetime, isLimit, isPostOnly);
        require(!isPostOnly || timeInForce == TimeInForce.PostOnly, Tag.EXEC_INST);

        long expiry = expiry(lifetime, message);
        boolean lasts = isPostOnly || timeInForce == TimeInForce.GoodTillCancel || triggerKind != TriggerKind.None;
        require(lasts || !isReplace, isLimit ? Tag.TIME_IN_FORCE : Tag.ORD_TYPE);
        require(!statesExpiry || lifetime == GOOD_TILL_DATE, Tag.TIME_IN_FORCE);
        expiryNanos = !lasts || (isReplace && !statesLifetime && !statesExpiry) ? UNSTATED : expiry;
        latestDeadlineNanos = !lasts && statesExpiry ? expiry : Long.MAX_VALUE;
        ruledOut = isReplace ? ruledOutBy(message) : 0;
    }

    private long ruledOutBy(FixMessage replace) {
        long terms = FixedTerms.allBut(FixedTerms.bit(triggerKind));
        if (!replace.laterField(Tag.TRIGGER_PRICE_TYPE).isEmpty()) {
            terms |= FixedTerms.allBut(FixedTerms.bit(triggerSource));
        }
        if (!replace.laterField(Tag.SELF_MATCH_PREVENTION_INSTRUCTION).isEmpty()) {
            terms |= FixedTerms.allBut(FixedTerms.bit(selfTradeRule));
        }
        if (replace.has(Tag.TIME_IN_FORCE)) {
            terms |= FixedTerms.allBut(FixedTerms.bit(timeInForce)) & ~FixedTerms.bit(TimeInForce.PostOnly);
        }
        if (replace.has(Tag.EXEC_INST)) {
            terms |= timeInForce == TimeInForce.PostOnly ? 0 : FixedTerms.bit(TimeInForce.PostOnly);
        }
        // A trailing stop must have an ExecInst, so that says nothing by being there.
        if ((replace.has(Tag.EXEC_INST) && triggerKind != TriggerKind.Trailing) || replace.has(Tag.POSITION_EFFECT)) {
            terms |= isReduceOnly ? 0 : FixedTerms.REDUCE_ONLY;
        }
        return terms;
    }

    /** Some engines send a 0 for a number that does not apply. */
    private static BigDecimal number(FixMessage message, int tag, boolean applies) {
        BigDecimal number = applies || message.has(tag) ? message.decimal(tag) : BigDecimal.ZERO;
        require(applies == (number.signum() > 0), tag);
        return number;
    }

    /** Positions are net, so an order that says that it opens one trades like any other. */
    private static boolean closes(FixMessage message) {
        char effect = message.has(Tag.POSITION_EFFECT) ? message.character(Tag.POSITION_EFFECT) : OPEN;
        require(effect == OPEN || effect == CLOSE, Tag.POSITION_EFFECT);
        return effect == CLOSE;
    }

    private static TriggerKind triggerKind(char ordType) {
        return switch (ordType) {
            case MARKET, LIMIT -> TriggerKind.None;
            case STOP, STOP_LIMIT -> TriggerKind.Stop;
            case IF_TOUCHED -> TriggerKind.TakeProfit;
            case PEGGED -> TriggerKind.Trailing;
            default -> throw unusable(Tag.ORD_TYPE);
        };
    }

    /** Engines differ on its sign, and only one direction makes sense. */
    private static BigDecimal pegOffset(FixMessage message) {
        Matcher offset = OFFSET.matcher(message.has(Tag.PEG_OFFSET_VALUE) ? message.text(Tag.PEG_OFFSET_VALUE) : "0");
        require(offset.matches(), Tag.PEG_OFFSET_VALUE);
        return new BigDecimal(offset.group(1));
    }

    /** The core could not tell whether a replace only repeats it. */
    private static Attachment attachment(FixMessage message, boolean isReplace) {
        String contingency = message.laterField(Tag.CONTINGENCY_TYPE);
        require(!isReplace || contingency.isEmpty(), Tag.CONTINGENCY_TYPE);
        return switch (contingency) {
            case "" -> Attachment.None;
            case "2" -> Attachment.Order;
            case "100" -> Attachment.Position;
            default -> throw unusable(Tag.CONTINGENCY_TYPE);
        };
    }

    private static short attachedStops(FixMessage message, boolean isReplace) {
        long stops = message.has(Tag.TOT_NO_ORDERS) ? message.integer(Tag.TOT_NO_ORDERS) - 1 : 0;
        require(stops >= 0 && stops <= (isReplace ? 0 : MOST_STOPS), Tag.TOT_NO_ORDERS);
        return (short) stops;
    }

    private static TriggerSource triggerSource(FixMessage message) {
        return switch (message.laterField(Tag.TRIGGER_PRICE_TYPE)) {
            case "" -> TriggerSource.Mark;
            case "2" -> TriggerSource.LastTrade;
            default -> throw unusable(Tag.TRIGGER_PRICE_TYPE);
        };
    }

    private static SelfTradeRule selfTradeRule(FixMessage message) {
        return switch (message.laterField(Tag.SELF_MATCH_PREVENTION_INSTRUCTION)) {
            case "1" -> SelfTradeRule.CancelIncoming;
            case "", "2" -> SelfTradeRule.CancelResting;
            case "3" -> SelfTradeRule.CancelBoth;
            default -> throw unusable(Tag.SELF_MATCH_PREVENTION_INSTRUCTION);
        };
    }

    private static TimeInForce timeInForce(char lifetime, boolean isLimit, boolean isPostOnly) {
        if (lifetime == FILL_OR_KILL) {
            return TimeInForce.FillOrKill;
        }
        if (lifetime == IMMEDIATE_OR_CANCEL || !isLimit) {
            return TimeInForce.ImmediateOrCancel;
        }
        return isPostOnly ? TimeInForce.PostOnly : TimeInForce.GoodTillCancel;
    }

    private static long expiry(char lifetime, FixMessage message) {
        return switch (lifetime) {
            case DAY -> END_OF_DAY;
            case GOOD_TILL_CANCEL, IMMEDIATE_OR_CANCEL, FILL_OR_KILL -> NEVER;
            case GOOD_TILL_DATE -> Math.max(1, statedExpiry(message));
            default -> throw unusable(Tag.TIME_IN_FORCE);
        };
    }

    private static long statedExpiry(FixMessage message) {
        boolean hasDate = message.has(Tag.EXPIRE_DATE);
        long time = message.has(Tag.EXPIRE_TIME) || !hasDate
                ? MILLISECONDS.toNanos(message.epochMilli(Tag.EXPIRE_TIME))
                : Long.MAX_VALUE;
        return hasDate ? Math.min(time, endOfDate(message)) : time;
    }

    private static long endOfDate(FixMessage message) {
        try {
            return DAYS.toNanos(LocalDate.parse(message.text(Tag.EXPIRE_DATE), DateTimeFormatter.BASIC_ISO_DATE)
                            .toEpochDay()
                    + 1);
        } catch (DateTimeException e) {
            throw unusable(Tag.EXPIRE_DATE);
        }
    }
}
