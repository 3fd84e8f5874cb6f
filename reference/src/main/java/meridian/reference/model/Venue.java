package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import org.agrona.collections.Int2ObjectHashMap;

/** Everything that the venue remembers, and the record that it is working on. */
final class Venue {
    final Int2ObjectHashMap<Asset> assets = new Int2ObjectHashMap<>();
    final Int2ObjectHashMap<Instrument> instruments = new Int2ObjectHashMap<>();
    final Int2ObjectHashMap<Account> accounts = new Int2ObjectHashMap<>();
    final Int2ObjectHashMap<Session> sessions = new Int2ObjectHashMap<>();
    final Set<Integer> witnesses = new HashSet<>();
    final Set<Order> restingIcebergs = new LinkedHashSet<>();
    /** 0 before Genesis. */
    int rules;

    int highestAccountId;
    long insuranceFund;
    long lastExecutionId;
    long sequence;
    long nowNanos;

    Asset asset(int id) {
        return found(assets.get(id), RejectReason.UnknownAsset);
    }

    Instrument instrument(int id) {
        return found(instruments.get(id), RejectReason.UnknownInstrument);
    }

    Account account(int id) {
        return found(accounts.get(id), RejectReason.UnknownAccount);
    }

    boolean isClearingSession(int id) {
        return sessions.containsKey(id) && sessions.get(id).kind == SessionKind.Clearing;
    }

    static <T> T found(T thing, RejectReason otherwise) {
        require(thing != null, otherwise);
        return thing;
    }
}
