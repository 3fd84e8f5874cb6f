package meridian.reference.generate;

import meridian.protocol.RecordKind;
import meridian.protocol.sbe.ClearingLogonEncoder;
import meridian.protocol.sbe.ClearingResumeEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.OpenClearingSessionEncoder;
import meridian.protocol.sbe.ReserveClearingNumberEncoder;
import meridian.protocol.sbe.SetSenderCompIdEncoder;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Firms' sessions, and what front ends write for their engines. */
final class ClearingFirms {
    /** Above the traders'. */
    private static final int FIRST_SESSION = 4_000;

    private final Dice dice;
    private final World world;
    private final Tape tape;

    ClearingFirms(Dice dice, World world, Tape tape) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
    }

    /** It may not have been opened yet. */
    static int anySession(Dice dice) {
        return dice.oneIn(2) ? World.CLEARING : FIRST_SESSION + dice.between(0, 12);
    }

    void act() {
        int sessionId = dice.spoilInt(anySession(dice));
        if (!world.features.isEmpty() && !world.uses(Feature.FIX) && world.tradersBySession.containsKey(sessionId)) {
            return;
        }
        if (dice.oneIn(2)) {
            connect(sessionId);
        } else if (dice.oneIn(4)) {
            tape.request(
                    World.OPERATOR,
                    tape.start(new SetSenderCompIdEncoder())
                            .sessionId(sessionId)
                            .senderCompId(compId()));
        } else {
            open(sessionId);
            for (int more = dice.oneOf(0, 0, 0, 20); more > 0; more--) {
                open(anySession(dice));
            }
        }
    }

    private void open(int sessionId) {
        tape.request(
                World.OPERATOR,
                tape.start(new OpenClearingSessionEncoder())
                        .sessionId(sessionId)
                        .firmId(dice.spoilInt(dice.oneIn(8) ? 0 : anySession(dice)))
                        .senderCompId(compId()));
    }

    /** Some of its records are those of the connection before. */
    void connect(int sessionId) {
        long earlier = world.clearingLogons.getOrDefault(sessionId, 0L);
        service(checked(tape.start(new ClearingLogonEncoder()), sessionId, earlier)
                .sessionId(sessionId)
                .token(tape.sequence)
                .msgSeqNum(world.newestVersion() >= 7 && dice.oneIn(3) ? tape.sequence : dice.spoil(dice.between(0, 9)))
                .resets(world.uses(Feature.FIX) ? dice.flag(dice.oneIn(2)) : Flag.No)
                .fixesCompId(dice.flag(dice.oneIn(3)))
                .senderCompId(compId()));
        long logon = world.clearingLogons.getOrDefault(sessionId, 0L);
        for (int count = dice.between(0, 4); count > 0; count--) {
            long connection = dice.oneIn(4) ? earlier : logon;
            if (dice.oneIn(2)) {
                service(withReceipt(tape.start(new ReserveClearingNumberEncoder()), logon)
                        .sessionId(sessionId)
                        .token(dice.between(-1, 1) * tape.sequence)
                        .logon(connection)
                        .received(
                                world.newestVersion() >= 7 && dice.oneIn(4)
                                        ? tape.sequence
                                        : dice.spoil(dice.between(0, 9))));
            } else {
                service(tape.start(new ClearingResumeEncoder())
                        .sessionId(sessionId)
                        .token(tape.sequence)
                        .logon(connection)
                        .toldOfLoss(world.newestVersion() >= 5 ? dice.flag(dice.oneIn(6)) : Flag.No)
                        .heardOfLoss(world.newestVersion() >= 5 ? dice.flag(dice.oneIn(6)) : Flag.No)
                        .program(world.newestVersion() >= 5 ? dice.between(0, 12) : 0)
                        .engineTime(world.newestVersion() >= 5 && tape.sequence % 5 == 0 ? tape.sequence % 9_001 : 0)
                        .clockLoss(world.newestVersion() >= 6 ? dice.spoilInt(dice.between(0, 9_000)) : 0)
                        .expected(dice.spoil((dice.oneIn(2) ? earlier : logon) + dice.between(-1, 2))));
            }
        }
    }

    private ReserveClearingNumberEncoder withReceipt(ReserveClearingNumberEncoder reservation, long logon) {
        if (world.newestVersion() >= 6) {
            reservation
                    .confirmed(dice.oneIn(3) ? 0 : dice.spoil(logon + dice.between(-5, 3)))
                    .furtherRepeats((short) dice.oneOf(0, 0, 0, 1, 2, 255));
        }
        return reservation;
    }

    /** Its front end may have seen neither the last Logon nor the present password. */
    private ClearingLogonEncoder checked(ClearingLogonEncoder logon, int sessionId, long lastLogon) {
        if (world.newestVersion() >= 5 && !dice.oneIn(8)) {
            logon.firstUnseen(dice.spoil(lastLogon + dice.oneOf(0, 1, 1, 1, 2, 9)))
                    .sendingTime(dice.spoil(dice.between(0, 2_000)))
                    .tested(tape.sequence % 3 == 0 ? Flag.Yes : Flag.No)
                    .passwordMark(world.passwordMarks.get(sessionId) + (dice.oneIn(10) ? 1 : 0));
        }
        return logon;
    }

    private String compId() {
        String[] names = {"", "PRIMARY", "PRIMARY", "PRIMARY", "STANDBY", "~ ".repeat(32), "A\0B", "A\tB"};
        return names[dice.between(0, names.length - 1)];
    }

    private void service(MessageEncoderFlyweight message) {
        tape.send(RecordKind.SERVICE, 7, message);
    }
}
