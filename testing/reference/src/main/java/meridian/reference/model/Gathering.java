package meridian.reference.model;

import static meridian.reference.model.Numbers.MARGIN_ASSET;
import static meridian.reference.model.Rejection.require;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.RejectReason;

/** What an account's family gives towards what it lacks in a correction (docs/rules/corrections.md, "Gathering"). Before version 7 it has no family. */
final class Gathering {
    private record Part(Pool from, long amount) {}

    private final Venue venue;
    private final Account account;
    private final int assetId;
    private final Gathering earlier;
    private final List<Account> family;
    private final List<Part> parts = new ArrayList<>();
    private long lacking;

    /**
     * @param otherSide of a bust, or null in a reversal
     * @param busted the account's pool on the bust's perpetual, or null
     * @param earlier the buyer's, if this is the seller's, and otherwise null
     */
    Gathering(Account account, int assetId, long lack, Account otherSide, Pool busted, Gathering earlier) {
        this.venue = account.venue;
        this.account = account;
        this.assetId = assetId;
        lacking = lack;
        Account head = account.head();
        this.earlier = earlier != null && earlier.assetId == assetId ? earlier : null;
        family = Stream.concat(Stream.of(head), head.subAccounts.stream())
                .filter(each -> each == account
                        || (venue.version >= 7 && each != otherSide && !venue.backstop.isTheFunds(each)))
                .sorted(Comparator.comparingInt(each -> each.id))
                .toList();
        List<Account> priced = family.stream().filter(this::isPriced).toList();
        for (Account giver : priced) {
            if (giver != account) {
                take(giver.cross, giver.freeAtListedRates(assetId));
            }
        }
        if (venue.version >= 7 && assetId == MARGIN_ASSET) {
            priced.stream()
                    .flatMap(giver -> giver.pools().stream().skip(1))
                    .filter(pool -> pool != busted)
                    .forEach(this::takeFromIsolated);
        }
    }

    /** Adds what nobody may be asked for. */
    void alsoLacks(long amount) {
        lacking += amount;
    }

    long stillLacking() {
        return lacking;
    }

    long gathered() {
        return parts.stream().mapToLong(Part::amount).sum();
    }

    /** The first check that the venue can bear what is still lacking. */
    void requireNothingHidden() {
        for (Account each : lacking > 0 ? family : List.<Account>of()) {
            require(each.openOrders == 0, RejectReason.OrdersOpen);
            require(isPriced(each), RejectReason.StaleIndex);
        }
    }

    void move(Outputs outputs) {
        for (Part part : parts) {
            Account giver = part.from.account;
            venue.count(part.from.isolated == null ? Case.GATHERED_FROM_THE_FAMILY : Case.GATHERED_FROM_A_POOL);
            if (part.from.isolated != null) {
                part.from.own.amount -= part.amount;
                venue.leverages.move(part.from, -part.amount);
            }
            if (giver != account) {
                venue.credit(giver, assetId, -part.amount);
                outputs.balanceChanged(giver, assetId, ChangeCause.SubAccountTransfer, -part.amount, account.id);
                venue.credit(account, assetId, part.amount);
                outputs.balanceChanged(account, assetId, ChangeCause.SubAccountTransfer, part.amount, giver.id);
            }
        }
    }

    private boolean isPriced(Account each) {
        return assetId != MARGIN_ASSET || !each.isUnpriced(venue);
    }

    private long takenFrom(Pool pool) {
        return parts.stream()
                .filter(part -> part.from == pool)
                .mapToLong(Part::amount)
                .sum();
    }

    private void takeFromIsolated(Pool pool) {
        Instrument book = pool.isolated.instrument;
        if (book.indexIsTrusted(venue.nowNanos)) {
            take(pool, pool.own.cash() - pool.own.fullMargin(book::initialRate));
        }
    }

    private void take(Pool from, long offered) {
        long amount = Math.min(lacking, offered - (earlier == null ? 0 : earlier.takenFrom(from)));
        if (amount > 0) {
            parts.add(new Part(from, amount));
            lacking -= amount;
        }
    }
}
