package meridian.frontend.clearing;

import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixFormatException;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.FixRequestEncoder;
import meridian.protocol.sbe.FixRequestKind;

/**
 * An application message of a trader, read. If it can be answered by its ClOrdID, then whatever else is wrong with it is left for the
 * sequence to reject, because a report can be sent again after a failover, and a session's Reject cannot.
 */
final class TraderRequest {
    private static final String SIDES = "123456789ABCDEFG";
    private static final String MASS_CANCEL_TYPES = "1234567";
    private static final char ONE_SECURITY = '1';
    private static final char ALL_ORDERS = '7';

    /** What is repeated in place of a value that the engine's dictionary would refuse. As a Side it means undisclosed. */
    private static final char NO_CODE = '7';

    final FixRequestKind kind;
    final long msgSeqNum;
    final boolean isResent;
    final EngineClock.Sent sent;
    final long readNanos;

    /** For a status, the OrdStatusReqID, if any. For a choice of leverage, the CollAsgnID. */
    final String clOrdId;

    /** The order that it is about, or empty. */
    final String origClOrdId;

    /** Empty if it has none that could be listed, or is about all instruments. */
    final String symbol;

    /** Its Side, or its MassCancelRequestType. */
    final char code;

    /** Null unless it is an order or a replace with no faulty tag. */
    OrderTerms terms;

    /** Likewise for a choice of leverage. */
    LeverageTerms leverage;

    /** Null if it states nothing of its instrument but the Symbol. */
    StatedInstrument instrument;

    int faultyTag;

    /** When it went to a front end for orders. */
    long passedNanos;

    TraderRequest(FixRequestKind kind, FixMessage message, String account, EngineClock.Sent sent, long readNanos) {
        this.kind = kind;
        this.sent = sent;
        this.readNanos = readNanos;
        msgSeqNum = message.integer(Tag.MSG_SEQ_NUM);
        isResent = message.flag(Tag.POSS_DUP_FLAG) || message.flag(Tag.POSS_RESEND);
        if (kind == FixRequestKind.Status) {
            clOrdId = message.has(Tag.ORD_STATUS_REQ_ID) ? name(message, Tag.ORD_STATUS_REQ_ID) : "";
            origClOrdId = name(message, Tag.CL_ORD_ID);
        } else {
            clOrdId = name(message, kind == FixRequestKind.Leverage ? Tag.COLL_ASGN_ID : Tag.CL_ORD_ID);
            origClOrdId = kind == FixRequestKind.Cancel || kind == FixRequestKind.Replace
                    ? name(message, Tag.ORIG_CL_ORD_ID)
                    : "";
        }
        boolean isMassCancel = kind == FixRequestKind.MassCancel;
        code = isMassCancel
                ? code(message, Tag.MASS_CANCEL_REQUEST_TYPE, MASS_CANCEL_TYPES)
                : code(message, Tag.SIDE, SIDES);
        String named = message.has(Tag.SYMBOL) && !(isMassCancel && code == ALL_ORDERS) ? message.text(Tag.SYMBOL) : "";
        symbol = named.length() <= FixRequestEncoder.symbolLength() ? named : "";
        try {
            require(!message.has(Tag.ACCOUNT) || message.text(Tag.ACCOUNT).equals(account), Tag.ACCOUNT);
            if (isMassCancel) {
                checkMassCancel(message);
            } else if (kind == FixRequestKind.Leverage) {
                require(!symbol.isEmpty() || !message.has(Tag.SYMBOL), Tag.SYMBOL);
                leverage = LeverageTerms.of(message);
            } else if (kind != FixRequestKind.Status) {
                require(!symbol.isEmpty(), Tag.SYMBOL);
                require(code == '1' || code == '2', Tag.SIDE);
                if (kind != FixRequestKind.Cancel) {
                    terms = new OrderTerms(message, kind == FixRequestKind.Replace);
                    instrument = StatedInstrument.of(message, terms.amount.signum() == 0);
                }
            }
        } catch (FixFormatException e) {
            faultyTag = e.tag();
        }
    }

    /**
     * Stands for a request that got a session's Reject. The core rejects it without a report, and that cancels the stops which were waiting
     * for their order, as any other request does.
     */
    TraderRequest(long msgSeqNum) {
        this.msgSeqNum = msgSeqNum;
        kind = FixRequestKind.None;
        isResent = false;
        sent = null;
        readNanos = 0;
        clOrdId = origClOrdId = symbol = "";
        code = NO_CODE;
    }

    boolean awaitsItsOrder() {
        return terms != null && terms.attachTo == Attachment.Order;
    }

    static FixRequestKind kindOf(FixMessage message) {
        return switch (message.type()) {
            case Fix.NEW_ORDER_SINGLE -> FixRequestKind.NewOrder;
            case Fix.ORDER_CANCEL_REQUEST -> FixRequestKind.Cancel;
            case Fix.ORDER_CANCEL_REPLACE_REQUEST -> FixRequestKind.Replace;
            case Fix.ORDER_MASS_CANCEL_REQUEST -> FixRequestKind.MassCancel;
            case Fix.ORDER_STATUS_REQUEST -> FixRequestKind.Status;
            default -> message.isOfType(Fix.COLLATERAL_ASSIGNMENT) ? FixRequestKind.Leverage : FixRequestKind.None;
        };
    }

    boolean isCancel() {
        return kind == FixRequestKind.Cancel || kind == FixRequestKind.MassCancel;
    }

    static void require(boolean holds, int tag) {
        if (!holds) {
            throw unusable(tag);
        }
    }

    static FixFormatException unusable(int tag) {
        return FixFormatException.incorrect(tag, "tag " + tag + " cannot be used");
    }

    /** To ignore a Side or a kind of instrument would cancel more than was asked. */
    private void checkMassCancel(FixMessage message) {
        char type = message.character(Tag.MASS_CANCEL_REQUEST_TYPE);
        require(type == ONE_SECURITY || type == ALL_ORDERS, Tag.MASS_CANCEL_REQUEST_TYPE);
        require(type == ALL_ORDERS || !symbol.isEmpty(), Tag.SYMBOL);
        OrderFields.check(message, type == ALL_ORDERS ? OrderFields.OF_CANCEL_OF_ALL : OrderFields.OF_CANCEL_OF_BOOK);
        instrument = StatedInstrument.of(message, false);
    }

    private static char code(FixMessage message, int tag, String known) {
        String text = message.has(tag) ? message.text(tag) : "";
        return text.length() == 1 && known.contains(text) ? text.charAt(0) : NO_CODE;
    }

    private static String name(FixMessage message, int tag) {
        String name = message.text(tag);
        boolean isValid = name.length() <= FixRequestEncoder.clOrdIdLength();
        for (int index = 0; isValid && index < name.length(); index++) {
            isValid = name.charAt(index) > ' ' && name.charAt(index) <= '~';
        }
        if (!isValid) {
            throw FixFormatException.incorrect(
                    tag,
                    "tag " + tag + " must be up to " + FixRequestEncoder.clOrdIdLength()
                            + " characters of printable ASCII, without blanks");
        }
        return name;
    }
}
