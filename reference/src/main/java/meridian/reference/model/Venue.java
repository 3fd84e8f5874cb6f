package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;

/** Everything that the venue remembers, and the record that it is working on. */
final class Venue {
    final ById<Asset> assets = new ById<>();
    final ById<Instrument> instruments = new ById<>();
    final ById<Account> accounts = new ById<>();
    final ById<Session> sessions = new ById<>();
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
