package meridian.reference.generate;

import static meridian.reference.generate.World.OPERATOR;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.FreezeWithdrawalsEncoder;
import meridian.protocol.sbe.FundInsuranceEncoder;
import meridian.protocol.sbe.WithdrawEncoder;

/** Transfers as people make them: sent again, retyped, mixed up with one another, and stopped by a freeze. */
final class Custody {
    private static final List<String> SPELLINGS = List.of(
            "#",
            "#",
            "00#",
            "#.0",
            "#.",
            "0x#",
            "0X0#.00",
            "# ",
            " #",
            "#\r",
            "#\0a",
            "\u00a0#",
            "OIL #",
            "oil-#",
            "0 1l#",
            "OIL #",
            "#" + "7".repeat(12),
            "#" + "7".repeat(9) + "000",
            "#" + "7".repeat(9) + "100",
            "#.0E+0",
            "#E0",
            "#" + "7".repeat(200),
            "-",
            "0x");

    private static final List<String> DATES = List.of(
            "2027-01-#",
            "#/1/2027",
            "1.#.27",
            "#-jan-99",
            "February #, 2028",
            "#-2",
            "Mar #",
            "2027-#",
            "464#",
            "#/10/10",
            "1900-1-#",
            "#-1-");

    /** Formulas, and texts that only look like them. */
    private static final List<String> SIGNED =
            List.of("=#", "-#", "+#-1", "@#", "-(ab#)%", "-#a1", "+abcd#", "+#,5", "-#-");

    private final Dice dice;
    private final World world;
    private final Tape tape;
    /** Above the numbers that {@link Operators} uses. */
    private long lastReference = 999_900;

    Custody(Dice dice, World world, Tape tape) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
    }

    void sendOneTransferManyTimes() {
        long reference = ++lastReference;
        int kind = dice.between(0, 2);
        int accountId = dice.pick(world.owners).accountId;
        for (int count = dice.between(1, 6); count > 0; count--) {
            String text = dice.oneIn(4) ? "" : dice.pick(SPELLINGS).replace("#", Long.toString(reference));
            if (world.newestVersion() >= 5 && reference % 4 == 0) {
                text = DATES.get((int) ((reference / 4 + count) % DATES.size()))
                        .replace("#", Long.toString(reference / 4 % 33));
            }
            if (world.newestVersion() >= 7 && dice.oneIn(6)) {
                text = dice.pick(SIGNED).replace("#", Long.toString(reference));
            }
            if (world.newestVersion() >= 6 && reference % 4 <= 1 && count % 2 == 0) {
                text = "hold:" + (text.isEmpty() ? Long.toString(reference) : text);
            }
            send(
                    slip(kind),
                    slip(accountId),
                    (short) slip(1),
                    slip(5) * (text.startsWith("hold:") && reference % 8 == 1 ? 0L : 1L),
                    dice.spoil(text.isEmpty() ? reference : 0),
                    text);
        }
    }

    void freezeOrRelease() {
        tape.request(
                OPERATOR,
                tape.start(new FreezeWithdrawalsEncoder())
                        .accountId(dice.spoilInt(dice.oneIn(3) ? 0 : dice.pick(world.owners).accountId))
                        .frozen(dice.flag(dice.oneIn(20))));
    }

    private int slip(int value) {
        return dice.oneIn(12) ? value + 1 : value;
    }

    private void send(int kind, int accountId, short assetId, long amount, long reference, String text) {
        byte[] padded = Arrays.copyOf(text.getBytes(StandardCharsets.UTF_8), DepositEncoder.referenceTextLength());
        tape.request(
                OPERATOR,
                switch (kind) {
                    case 0 ->
                        tape.start(new FundInsuranceEncoder())
                                .amount(amount)
                                .reference(reference)
                                .putReferenceText(padded, 0);
                    case 1 ->
                        tape.start(new WithdrawEncoder())
                                .accountId(accountId)
                                .assetId(assetId)
                                .amount(amount)
                                .reference(reference)
                                .putReferenceText(padded, 0);
                    default ->
                        tape.start(new DepositEncoder())
                                .accountId(accountId)
                                .assetId(assetId)
                                .amount(amount)
                                .reference(reference)
                                .putReferenceText(padded, 0);
                });
    }
}
