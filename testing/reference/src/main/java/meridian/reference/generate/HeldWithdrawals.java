package meridian.reference.generate;

import static meridian.reference.generate.World.OPERATOR;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import meridian.protocol.ReferenceText;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.ReverseDepositEncoder;
import meridian.protocol.sbe.WithdrawEncoder;

/** A back office under cluster version 7: holds with their steps in any order, closed numbers, and references that differ only in shape. */
final class HeldWithdrawals {
    private static final List<String> SHAPES =
            List.of("9-11", "91-1", "911", "9-1-1", "9 11", "1-2", "2-1", "01-02", "2-Jan", "0x9/11.0");

    private final Dice dice;
    private final World world;
    private final Tape tape;
    private final Operators operators;
    private long lastName = 5_000_000;

    HeldWithdrawals(Dice dice, World world, Tape tape, Operators operators) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        this.operators = operators;
    }

    void hold() {
        int customer = dice.oneIn(4) ? dice.pick(world.owners).accountId : operators.openIdle();
        int holding = dice.pick(world.owners).accountId;
        int asset = dice.oneOf(1, 2);
        long amount = dice.scaleUpTo(1_000);
        long closed = lastName += 2;
        String name = "w" + lastName;
        String suffix = ":%06d:%s".formatted(customer, name);
        deposit(customer, asset, amount + dice.between(0, 1), "in" + name, 0);
        if (dice.oneIn(8)) {
            close(dice.oneIn(2) ? closed : ReferenceText.number("end" + suffix));
        }
        withdraw(customer, asset, amount, "hold:" + name, closed);
        for (int count = dice.between(1, 6); count > 0; count--) {
            String step = dice.pick(List.of("held", "end", "end", "void")) + suffix;
            int account = dice.oneIn(2) ? customer : holding;
            long unless = dice.oneIn(2) ? closed + 1 : 0;
            switch (dice.between(0, 8)) {
                case 0, 1 -> {
                    operators.deposit(0, asset, amount);
                    reverse(dice.oneIn(4) ? step : "in" + name, unless);
                }
                case 2 -> close(dice.oneIn(2) ? closed + 1 : ReferenceText.number(step));
                case 3, 4, 5 -> deposit(account, asset, dice.oneIn(10) ? amount + 1 : amount, step, unless);
                default -> withdraw(account, asset, amount, step, unless);
            }
        }
    }

    void reverseADepositOfFees() {
        String text = "fees" + ++lastName;
        deposit(0, dice.oneOf(1, 2), dice.scaleUpTo(1_000), text, 0);
        reverse(text, 0);
    }

    void sendShapes() {
        int account = dice.pick(world.owners).accountId;
        long amount = dice.between(1, 3);
        String prefix = dice.oneIn(20) ? "" : "s" + ++lastName + "x";
        for (int count = 0; count < 4; count++) {
            deposit(account, 2, amount, prefix + dice.pick(SHAPES), 0);
        }
    }

    private void deposit(int accountId, int assetId, long amount, String text, long unless) {
        tape.request(
                OPERATOR,
                tape.start(new DepositEncoder())
                        .accountId(accountId)
                        .assetId((short) assetId)
                        .amount(amount)
                        .putReferenceText(padded(text), 0)
                        .unless(unless));
    }

    private void withdraw(int accountId, int assetId, long amount, String text, long unless) {
        tape.request(
                OPERATOR,
                tape.start(new WithdrawEncoder())
                        .accountId(accountId)
                        .assetId((short) assetId)
                        .amount(amount)
                        .putReferenceText(padded(text), 0)
                        .unless(unless));
    }

    private void reverse(String text, long unless) {
        tape.request(
                OPERATOR,
                tape.start(new ReverseDepositEncoder())
                        .putReferenceText(padded(text), 0)
                        .unless(unless));
    }

    private void close(long number) {
        tape.request(OPERATOR, tape.start(new WithdrawEncoder()).accountId(1).reference(number));
    }

    private static byte[] padded(String text) {
        return Arrays.copyOf(text.getBytes(StandardCharsets.US_ASCII), DepositEncoder.referenceTextLength());
    }
}
