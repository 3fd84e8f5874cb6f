package meridian.reference.generate;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.sbe.MoveFundsEncoder;
import meridian.protocol.sbe.OpenSubAccountEncoder;
import meridian.reference.generate.World.Owner;
import meridian.reference.generate.World.Trader;

/** Sub-accounts, and money that moves between them and their parents. */
final class Families {
    private static final int MOST_IN_CROWD = 6;

    private final Dice dice;
    private final World world;
    private final Tape tape;
    private final Operators operators;
    private final List<Member> members = new ArrayList<>();
    /** Between the IDs of the crowd. */
    private int lastAccountId = 1_100;

    private record Member(Owner parent, Owner child) {}

    Families(Dice dice, World world, Tape tape, Operators operators) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        this.operators = operators;
    }

    /** The first few join the crowd. Now and then a parent asks for more than it may have. */
    void open() {
        Owner parent = dice.oneIn(2) ? dice.favourite(world.owners) : dice.pick(world.owners);
        Owner child = new Owner(++lastAccountId);
        if (open(child.accountId, parent) && members.size() < MOST_IN_CROWD) {
            members.add(new Member(parent, child));
            world.owners.add(child);
            world.traders.add(operators.openTrader(child, 0, false));
        }
        for (int count = dice.oneIn(50) ? 105 : 0; count > 0; count--) {
            open(++lastAccountId, parent);
        }
    }

    void moveFunds() {
        if (members.isEmpty()) {
            return;
        }
        Member member = dice.pick(members);
        Trader sender = dice.pick((dice.oneIn(10) ? member.child : member.parent).sessions);
        Owner other = dice.oneIn(4) ? dice.pick(members).child : member.parent;
        boolean inwards = dice.oneIn(2);
        if (!inwards && dice.oneIn(20)) {
            // Every atom that is free.
            for (long amount = 1L << 40; amount > 0; amount /= 2) {
                move(sender, member.child, other, 1, amount);
            }
        }
        move(
                sender,
                inwards ? other : member.child,
                inwards ? member.child : other,
                dice.oneOf(1, 1, 1, 2, 3, 4),
                dice.scaleUpTo(world.pennies ? 5_000 : 1L << 40));
    }

    /** A new sub-account has no balance yet, so each of these needs memory. */
    void fundANewcomer(Runnable meanwhile) {
        Owner parent = dice.favourite(world.owners);
        Owner child = new Owner(++lastAccountId);
        open(child.accountId, parent);
        meanwhile.run();
        for (int assetId = 2; assetId <= 4; assetId++) {
            move(dice.pick(parent.sessions), parent, child, assetId, 1);
        }
    }

    private boolean open(int accountId, Owner parent) {
        return tape.request(
                World.OPERATOR,
                tape.start(new OpenSubAccountEncoder())
                        .accountId(dice.spoilInt(accountId))
                        .parentId(dice.spoilInt(parent.accountId)));
    }

    private void move(Trader sender, Owner from, Owner to, int assetId, long amount) {
        tape.request(
                sender.sessionId(),
                tape.start(new MoveFundsEncoder())
                        .fromAccountId(dice.spoilInt(from.accountId))
                        .toAccountId(dice.spoilInt(to.accountId))
                        .assetId(dice.spoilShort(assetId))
                        .amount(dice.spoil(amount))
                        .reference(world.newestVersion() >= 6 && dice.oneIn(2) ? dice.spoil(amount % 50) : 0));
    }
}
