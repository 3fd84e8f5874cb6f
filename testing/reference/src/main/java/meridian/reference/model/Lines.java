package meridian.reference.model;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import meridian.protocol.sbe.LiquidateDecoder;

/** The holders who wait in line for deleveraging (section 8). */
final class Lines {
    private static final int MAX_NAMES = 32_768;

    private record Name(long number, long line, int place, Account account) {}

    private final Set<Name> byAge = new LinkedHashSet<>();
    private final Map<Long, NavigableSet<Name>> byLine = new HashMap<>();
    private long joined;

    void afterProposal(Venue venue, LiquidateDecoder proposal) {
        Instrument instrument = venue.instruments.get(proposal.instrumentId());
        if (!Numbers.between(proposal.line(), 1, (1L << 43) - 1) || instrument == null) {
            return;
        }
        for (int index = 0; index < LiquidateDecoder.counterpartiesLength(); index++) {
            boolean joins = ((proposal.joining() >>> index) & 1) == 1;
            Account account = joins ? venue.accounts.get(proposal.counterparties(index)) : null;
            if (account != null && account.position(instrument).size != 0) {
                join(venue, new Name(++joined, proposal.line(), place(proposal, index), account));
            }
        }
    }

    static int place(LiquidateDecoder proposal, int index) {
        return proposal.places(index) & 0xF_FFFF;
    }

    /** Null unless the line has a name with a lower place. */
    Account first(long line, int belowPlace) {
        Name first = byLine.containsKey(line) ? byLine.get(line).first() : null;
        return first != null && first.place() < belowPlace ? first.account() : null;
    }

    void removeFirst(long line) {
        remove(byLine.get(line).first());
    }

    void forget() {
        byAge.clear();
        byLine.clear();
    }

    private void remove(Name name) {
        byAge.remove(name);
        byLine.get(name.line()).remove(name);
        if (byLine.get(name.line()).isEmpty()) {
            byLine.remove(name.line());
        }
    }

    private void join(Venue venue, Name name) {
        if (byAge.size() == MAX_NAMES) {
            Name oldest = byAge.iterator().next();
            venue.countIf(!oldest.equals(byLine.get(oldest.line()).first()), Case.NAME_FORGOTTEN_FROM_MIDDLE_OF_LINE);
            remove(oldest);
        }
        byAge.add(name);
        byLine.computeIfAbsent(
                        name.line(),
                        line -> new TreeSet<>(
                                Comparator.comparingInt(Name::place).thenComparingLong(Name::number)))
                .add(name);
    }
}
