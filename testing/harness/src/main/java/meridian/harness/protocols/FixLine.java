package meridian.harness.protocols;

import meridian.harness.load.RunClock;
import meridian.platform.net.Link;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.FixReader;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.Side;
import org.agrona.DirectBuffer;

/** A FIX engine for one connection. It keeps nothing to resend, so a gap in either direction ends it. */
final class FixLine extends Line {
    private static final int HEARTBEAT_SECONDS = 30;

    private final FixWriter writer;
    private final FixReader reader = new FixReader(this::onMessage);
    private long lastSent;
    private long lastReceived;

    FixLine(Room room, int trader) {
        super(room, trader);
        writer = new FixWriter("TRADER" + sessionId, Fix.ORDERS);
    }

    @Override
    public void onOpen(Link opened) {
        send(begin(Fix.LOGON)
                .integer(Tag.ENCRYPT_METHOD, 0)
                .integer(Tag.HEART_BT_INT, HEARTBEAT_SECONDS)
                .integer(Tag.USERNAME, sessionId)
                .text(Tag.PASSWORD, room.passwords().of(sessionId)));
    }

    @Override
    void write(Instruction instruction) {
        FixWriter message = begin(
                        switch (instruction.kind()) {
                            case ORDER -> Fix.NEW_ORDER_SINGLE;
                            case CANCEL -> Fix.ORDER_CANCEL_REQUEST;
                            case REPLACE -> Fix.ORDER_CANCEL_REPLACE_REQUEST;
                        })
                .integer(Tag.CL_ORD_ID, instruction.id())
                .text(Tag.SYMBOL, room.market().symbol(instruction.instrumentId()))
                .character(Tag.SIDE, instruction.side() == Side.Buy ? '1' : '2');
        if (instruction.kind() != Instruction.Kind.ORDER) {
            message.integer(Tag.ORIG_CL_ORD_ID, instruction.order());
        }
        if (instruction.kind() != Instruction.Kind.CANCEL) {
            message.character(Tag.ORD_TYPE, '2')
                    .decimal(Tag.ORDER_QTY, instruction.quantity(), QUANTITY_DECIMALS)
                    .decimal(Tag.PRICE, instruction.price(), PRICE_DECIMALS)
                    .character(
                            Tag.TIME_IN_FORCE,
                            switch (instruction.life()) {
                                case ImmediateOrCancel -> '3';
                                case FillOrKill -> '4';
                                default -> '1';
                            });
        }
        send(message);
    }

    @Override
    void writeHeartbeat() {
        send(begin(Fix.HEARTBEAT));
    }

    private FixWriter begin(char type) {
        return writer.begin(type, ++lastSent, RunClock.CLOCK.epochNanos());
    }

    private void send(FixWriter message) {
        sendSoon(message.finish(), message.offset(), message.length());
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int offset, int length) {
        reader.read(frame, offset, length);
    }

    private void onMessage(FixMessage message) {
        String text = message.has(Tag.TEXT) ? message.text(Tag.TEXT) : "";
        if (message.integer(Tag.MSG_SEQ_NUM) != ++lastReceived) {
            giveUp("a message out of turn " + text);
            return;
        }
        switch (message.type()) {
            case Fix.LOGON -> onReady();
            case Fix.HEARTBEAT -> {}
            case Fix.TEST_REQUEST -> send(begin(Fix.HEARTBEAT).text(Tag.TEST_REQ_ID, message.text(Tag.TEST_REQ_ID)));
            case Fix.EXECUTION_REPORT, Fix.ORDER_CANCEL_REJECT -> onReport(message, text);
            default -> giveUp("the MsgType " + message.type() + " " + text);
        }
    }

    /** Of the reports that answer nothing, only fills are checked. */
    private void onReport(FixMessage report, String text) {
        long id = report.integer(Tag.CL_ORD_ID);
        char execType = report.type() == Fix.EXECUTION_REPORT ? report.character(Tag.EXEC_TYPE) : '8';
        if (execType == 'F') {
            onFill(report.firstOfPair(Tag.EXEC_ID), report.units(Tag.LAST_PX), report.units(Tag.LAST_QTY));
        } else if (awaits(id) && execType == '8') {
            onRejected(id, text);
        } else if (awaits(id)) {
            onCarriedOut(id, report.integer(Tag.ORDER_ID));
        } else if (execType != '4') {
            giveUp("a second answer to " + id);
        }
    }
}
