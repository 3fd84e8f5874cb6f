package meridian.protocol.fix;

import meridian.protocol.fix.ExecutionReport.Notation;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.FixExecType;
import meridian.protocol.sbe.FixOrderReportDecoder;
import meridian.protocol.sbe.FixRequestKind;
import meridian.protocol.sbe.RejectReason;

/** Writes what a trader's engine is told: an ExecutionReport, an OrderCancelReject, an OrderMassCancelReport or a CollateralResponse. See docs/fix.md. */
public final class TraderReport {
    /** For a report that describes no order. */
    public static final Notation NO_INSTRUMENT = new Notation("[N/A]", 0, 0, 0);

    // ExecType, and the first four OrdStatus too.
    private static final char NEW = '0';
    private static final char CANCELLED = '4';
    private static final char REJECTED = '8';
    private static final char EXPIRED = 'C';
    private static final char REPLACED = '5';
    private static final char ORDER_STATUS = 'I';
    private static final char RESTATED = 'D';

    // OrdRejReason, of which CxlRejReason shares the last two.
    private static final int UNKNOWN_SYMBOL = 1;
    private static final int EXCHANGE_CLOSED = 2;
    private static final int EXCEEDS_LIMIT = 3;
    private static final int UNKNOWN_ORDER = 5;
    private static final int STALE_ORDER = 8;
    private static final int UNSUPPORTED = 11;
    private static final int INCORRECT_QUANTITY = 13;
    private static final int UNKNOWN_ACCOUNT = 15;
    private static final int DUPLICATE = 6;
    private static final int OTHER = 99;

    private static final int TOO_LATE_TO_CANCEL = 0;
    private static final int NOTHING_TO_CANCEL = 1;
    private static final char MASS_CANCEL_REJECTED = '0';
    private static final int MASS_CANCEL_UNSUPPORTED = 0;

    // CollAsgnReason, and CollAsgnRespType.
    private static final int INITIAL_COLLATERAL = 0;
    private static final int COLLATERAL_ACCEPTED = 1;
    private static final int COLLATERAL_REJECTED = 3;

    /** A BusinessRejectReason. */
    private static final int APPLICATION_NOT_AVAILABLE = 4;

    private static final int UNKNOWN_ID = 1;

    /** In an ExecID. It makes that differ from every fill's. */
    private static final int NO_SIDE = 0;

    /** The ExecRestatementReason for what the venue has done by itself. */
    private static final int MARKET_OPTION = 8;

    private TraderReport() {}

    public static FixWriter begin(FixOrderReportDecoder report, FixWriter message, long msgSeqNum, long sendingNanos) {
        return report.kind() == FixRequestKind.Leverage
                ? message.begin(Fix.COLLATERAL_RESPONSE, msgSeqNum, sendingNanos)
                : message.begin(type(report), msgSeqNum, sendingNanos);
    }

    /** Of any report but the answer to a choice of leverage. */
    public static char type(FixOrderReportDecoder report) {
        if (report.refusal() == RejectReason.TagForgotten || report.execType() == FixExecType.Undecided) {
            return Fix.BUSINESS_REJECT;
        }
        boolean isAboutAChange = report.kind() == FixRequestKind.Cancel || report.kind() == FixRequestKind.Replace;
        if (isAboutAChange && report.execType() == FixExecType.Refused) {
            return Fix.ORDER_CANCEL_REJECT;
        }
        return report.kind() == FixRequestKind.MassCancel ? Fix.ORDER_MASS_CANCEL_REPORT : Fix.EXECUTION_REPORT;
    }

    /** Adds the body to a message whose header has been written. */
    public static void write(FixOrderReportDecoder report, Notation notation, FixWriter message) {
        if (type(report) == Fix.BUSINESS_REJECT) {
            writeUnknownFate(report, message);
            return;
        }
        switch (type(report)) {
            case Fix.ORDER_CANCEL_REJECT -> writeCancelReject(report, message);
            case Fix.ORDER_MASS_CANCEL_REPORT -> writeMassCancelReport(report, message);
            default -> {
                if (report.kind() == FixRequestKind.Leverage) {
                    writeCollateralResponse(report, message);
                } else {
                    writeExecutionReport(report, notation, message);
                }
            }
        }
        message.integer(Tag.SECONDARY_ORDER_ID, report.reportNumber()).time(Tag.TRANSACT_TIME, report.time());
        boolean isRepeated = report.execType() == FixExecType.Refused && report.count() != 0;
        writeIfAny(
                Tag.TEXT, text(report) + (isRepeated ? " (as for the first message with this ClOrdID)" : ""), message);
    }

    /** An ExecutionReport would have to give the order some OrdStatus. This message has no field for the report's number. */
    private static void writeUnknownFate(FixOrderReportDecoder report, FixWriter message) {
        boolean isUndecided = report.execType() == FixExecType.Undecided;
        String why = isUndecided
                ? "VenueFull: this copy has no effect, and the venue has no room to remember that; send it again later"
                : "TagForgotten: this copy has no effect, and is too old for the venue to know what became of the first";
        message.character(
                        Tag.REF_MSG_TYPE,
                        report.kind() == FixRequestKind.Replace
                                ? Fix.ORDER_CANCEL_REPLACE_REQUEST
                                : Fix.NEW_ORDER_SINGLE)
                .text(Tag.BUSINESS_REJECT_REF_ID, report.clOrdId())
                .integer(Tag.BUSINESS_REJECT_REASON, isUndecided ? APPLICATION_NOT_AVAILABLE : UNKNOWN_ID)
                .text(Tag.TEXT, why + " (report " + report.reportNumber() + ")");
    }

    private static void writeExecutionReport(FixOrderReportDecoder report, Notation notation, FixWriter message) {
        writeNames(report, message).character(Tag.EXEC_TYPE, execType(report));
        if (report.orderId() == 0) {
            message.text(Tag.SYMBOL, report.symbol().isEmpty() ? notation.symbol() : report.symbol())
                    .character(Tag.SIDE, (char) report.code());
        } else {
            writeTerms(report, notation, message);
        }
        ExecutionReport.writeProgress(
                report.openQuantity(), report.filledQuantity(), report.filledValue(), notation, message);
        if (report.execType() == FixExecType.Filled) {
            message.pair(Tag.EXEC_ID, report.executionId(), report.sideRaw(), report.timeline())
                    .decimal(Tag.LAST_PX, report.lastPrice(), notation.priceDecimals())
                    .decimal(Tag.LAST_QTY, report.lastQuantity(), notation.quantityDecimals())
                    .decimal(Tag.COMMISSION, report.fee(), notation.quoteDecimals())
                    .character(Tag.COMM_TYPE, ExecutionReport.ABSOLUTE);
            ExecutionReport.writeLiquidity(report.liquidity(), message);
        } else {
            message.pair(Tag.EXEC_ID, report.reportNumber(), NO_SIDE, report.timeline());
        }
        if (report.execType() == FixExecType.Refused) {
            message.integer(Tag.ORD_REJ_REASON, ordRejReason(reason(report)));
        } else if (report.execType() == FixExecType.Triggered && report.actingVersion() >= 6) {
            // Release 0.5.0 may have sent an older report without it, and a resend must be the same.
            message.integer(Tag.EXEC_RESTATEMENT_REASON, MARKET_OPTION);
        }
    }

    private static void writeTerms(FixOrderReportDecoder report, Notation notation, FixWriter message) {
        message.text(Tag.SYMBOL, notation.symbol())
                .integer(Tag.SIDE, report.sideRaw())
                .decimal(Tag.ORDER_QTY, report.quantity(), notation.quantityDecimals());
        if (report.price() != 0) {
            message.decimal(Tag.PRICE, report.price(), notation.priceDecimals());
        }
        if (report.triggerPrice() != 0) {
            message.decimal(Tag.STOP_PX, report.triggerPrice(), notation.priceDecimals());
        }
    }

    private static void writeCollateralResponse(FixOrderReportDecoder report, FixWriter message) {
        message.pair(Tag.COLL_RESP_ID, report.reportNumber(), NO_SIDE, report.timeline())
                .text(Tag.COLL_ASGN_ID, report.clOrdId())
                .integer(Tag.COLL_ASGN_REASON, INITIAL_COLLATERAL)
                .integer(
                        Tag.COLL_ASGN_RESP_TYPE,
                        report.execType() == FixExecType.Refused ? COLLATERAL_REJECTED : COLLATERAL_ACCEPTED)
                .integer(Tag.ACCOUNT, report.accountId());
        writeIfAny(Tag.SYMBOL, report.symbol(), message);
    }

    private static void writeCancelReject(FixOrderReportDecoder report, FixWriter message) {
        int reason = switch (reason(report)) {
            case UnknownOrder -> report.orderId() == 0 ? NOTHING_TO_CANCEL : TOO_LATE_TO_CANCEL;
            case DuplicateTag -> DUPLICATE;
            default -> OTHER;
        };
        writeNames(report, message)
                .character(Tag.CXL_REJ_RESPONSE_TO, report.kind() == FixRequestKind.Cancel ? '1' : '2')
                .integer(Tag.CXL_REJ_REASON, reason);
    }

    private static void writeMassCancelReport(FixOrderReportDecoder report, FixWriter message) {
        boolean isRefused = report.execType() == FixExecType.Refused;
        message.pair(Tag.ORDER_ID, report.reportNumber(), NO_SIDE, report.timeline())
                .character(Tag.MASS_CANCEL_REQUEST_TYPE, (char) report.code())
                .character(Tag.MASS_CANCEL_RESPONSE, isRefused ? MASS_CANCEL_REJECTED : (char) report.code());
        writeIfAny(Tag.CL_ORD_ID, report.clOrdId(), message);
        writeIfAny(Tag.SYMBOL, report.symbol(), message);
        if (!isRefused) {
            message.integer(Tag.TOTAL_AFFECTED_ORDERS, report.count());
        } else if (report.faultyTag() != 0) {
            message.integer(
                    Tag.MASS_CANCEL_REJECT_REASON,
                    report.faultyTag() == Tag.SYMBOL ? UNKNOWN_SYMBOL : MASS_CANCEL_UNSUPPORTED);
        }
    }

    /** A request for a status names its order by ClOrdID, and itself by another tag. */
    private static FixWriter writeNames(FixOrderReportDecoder report, FixWriter message) {
        boolean isStatus = report.kind() == FixRequestKind.Status;
        writeIfAny(isStatus ? Tag.ORD_STATUS_REQ_ID : Tag.CL_ORD_ID, report.clOrdId(), message);
        writeIfAny(isStatus ? Tag.CL_ORD_ID : Tag.ORIG_CL_ORD_ID, report.origClOrdId(), message);
        if (report.orderId() == 0) {
            message.text(Tag.ORDER_ID, "NONE");
        } else {
            message.integer(Tag.ORDER_ID, report.orderId());
        }
        return message.integer(Tag.ACCOUNT, report.accountId()).character(Tag.ORD_STATUS, ordStatus(report));
    }

    private static char execType(FixOrderReportDecoder report) {
        return switch (report.execType()) {
            case Accepted -> NEW;
            case Filled -> ExecutionReport.TRADE;
            case Cancelled -> ordStatus(report);
            case Replaced -> REPLACED;
            case Triggered -> RESTATED;
            case Refused -> report.kind() == FixRequestKind.Status ? ORDER_STATUS : REJECTED;
            default -> ORDER_STATUS;
        };
    }

    private static char ordStatus(FixOrderReportDecoder report) {
        if (report.orderId() == 0) {
            return REJECTED;
        }
        if (report.openQuantity() > 0) {
            return report.filledQuantity() > 0 ? ExecutionReport.PARTIALLY_FILLED : NEW;
        }
        if (report.filledQuantity() == report.quantity()) {
            return ExecutionReport.FILLED;
        }
        return report.cancelReason() == CancelReason.Expired ? EXPIRED : CANCELLED;
    }

    /** The core knows only that some field could not be used. */
    private static RejectReason reason(FixOrderReportDecoder report) {
        return switch (report.refusal() == RejectReason.InvalidField ? report.faultyTag() : 0) {
            case Tag.SYMBOL -> RejectReason.UnknownInstrument;
            case Tag.ACCOUNT -> RejectReason.UnknownAccount;
            case Tag.PRICE -> RejectReason.InvalidPrice;
            case Tag.ORDER_QTY -> RejectReason.InvalidQuantity;
            default -> report.refusal();
        };
    }

    private static int ordRejReason(RejectReason reason) {
        return switch (reason) {
            case UnknownInstrument -> UNKNOWN_SYMBOL;
            case InstrumentNotOpen -> EXCHANGE_CLOSED;
            case InsufficientFunds,
                    InsufficientMargin,
                    NotionalTooLarge,
                    PositionLimit,
                    OpenInterestLimit,
                    TooManyOpenOrders -> EXCEEDS_LIMIT;
            case UnknownOrder -> UNKNOWN_ORDER;
            case DuplicateTag -> DUPLICATE;
            case DeadlinePassed, VenueRestarted -> STALE_ORDER;
            case InvalidField -> UNSUPPORTED;
            case InvalidQuantity -> INCORRECT_QUANTITY;
            case UnknownAccount -> UNKNOWN_ACCOUNT;
            default -> OTHER;
        };
    }

    private static String text(FixOrderReportDecoder report) {
        if (report.refusal() == RejectReason.InvalidField && report.faultyTag() != 0) {
            return reason(report) + ": tag " + report.faultyTag() + " is missing, or has a value that cannot be used";
        }
        if (report.refusal() == RejectReason.InvalidField && type(report) == Fix.ORDER_CANCEL_REJECT) {
            return "InvalidField: only OrderQty, Price and StopPx may differ from the order's";
        }
        if (report.refusalRaw() != 0) {
            return report.refusal().name();
        }
        return switch (report.execType()) {
            case Cancelled -> report.cancelReason().name();
            case Triggered -> "Triggered";
            default -> "";
        };
    }

    private static void writeIfAny(int tag, String text, FixWriter message) {
        if (!text.isEmpty()) {
            message.text(tag, text);
        }
    }
}
