package meridian.reference.model;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import meridian.protocol.sbe.LiquidateDecoder;

/** The holders who wait in line for deleveraging (section 8). */
final class Lines {
    private static final int MAX_NAMES = 32_768;

    private record Name(long number, long line, Account account) {}

    private final Set<Name> byAge = new LinkedHashSet<>();
    private final Map<Long, Deque<Name>> byLine = new HashMap<>();
    private long joined;

    void afterProposal(Venue venue, LiquidateDecoder proposal) {
        Instrument instrument = venue.instruments.get(proposal.instrumentId());
        if (proposal.line() <= 0 || instrument == null) {
            return;
        }
        for (int index = 0; index < LiquidateDecoder.counterpartiesLength(); index++) {
            boolean joins = ((proposal.joining() >>> index) & 1) == 1;
            Account account = joins ? venue.accounts.get(proposal.counterparties(index)) : null;
            if (account != null && account.position(instrument).size != 0) {
                join(new Name(++joined, proposal.line(), account));
            }
        }
    }

    /** Null if the line is empty. */
    Account first(long line) {
        return byLine.containsKey(line) ? byLine.get(line).getFirst().account() : null;
    }

    void removeFirst(long line) {
        byAge.remove(byLine.get(line).removeFirst());
        if (byLine.get(line).isEmpty()) {
            byLine.remove(line);
        }
    }

    void forget() {
        byAge.clear();
        byLine.clear();
    }

    private void join(Name name) {
        if (byAge.size() == MAX_NAMES) {
            removeFirst(byAge.iterator().next().line());
        }
        byAge.add(name);
        byLine.computeIfAbsent(name.line(), line -> new ArrayDeque<>()).add(name);
    }
}
