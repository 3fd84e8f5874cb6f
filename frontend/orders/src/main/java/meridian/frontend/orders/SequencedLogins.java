package meridian.frontend.orders;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import meridian.delivery.LoginVerdict;
import meridian.delivery.ReplicaPair;
import meridian.delivery.orders.Standing;
import meridian.protocol.DeskAddress;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The logins that this desk has offered to the sequence. A login names the epoch that it replaces, so of several that race
 * exactly one is sequenced, and the token in the resulting {@code LoggedIn} says which.
 */
final class SequencedLogins {
    record Offered(LoginAttempt attempt, Standing standing, long token, EarlyReplay missed) {
        int replacedEpoch() {
            return standing.verdict().epoch();
        }
    }

    private final ReplicaPair replicas;
    private final Intake intake;
    private final int incarnation;
    private final int deskAddress;
    private final Consumer<LoginAttempt> onLost;

    /** Kept even if the client leaves, since its login may yet be sequenced and must then be ended. */
    private final Int2ObjectHashMap<List<Offered>> offered = new Int2ObjectHashMap<>();

    /** By session. A verdict can be overtaken by the other replica's news of a later login. */
    private int[] newestEpochs = new int[0];

    private long count;

    SequencedLogins(
            ReplicaPair replicas, Intake intake, int incarnation, int deskAddress, Consumer<LoginAttempt> onLost) {
        this.replicas = replicas;
        this.intake = intake;
        this.incarnation = incarnation;
        this.deskAddress = deskAddress;
        this.onLost = onLost;
    }

    /** Returns false, and offers nothing, if the session has had a login since the verdict. */
    boolean offer(LoginAttempt attempt, Standing standing) {
        LoginVerdict verdict = standing.verdict();
        int sessionId = attempt.sessionId();
        int replacedEpoch = verdict.epoch();
        if (sessionId < newestEpochs.length && newestEpochs[sessionId] > replacedEpoch) {
            return false;
        }
        long token = DeskAddress.token(incarnation, deskAddress, ++count);
        intake.login(sessionId, attempt.firstResponse(), verdict, deskAddress, token);
        EarlyReplay missed = new EarlyReplay(attempt);
        missed.askIfItPays(replicas, intake.admission().window().pingOnLinkNanos(), verdict.lastResponse());
        offered.computeIfAbsent(sessionId, id -> new ArrayList<>(1)).add(new Offered(attempt, standing, token, missed));
        return true;
    }

    int sessions() {
        return offered.size();
    }

    void forEach(Consumer<LoginAttempt> action) {
        offered.values().forEach(racing -> racing.forEach(login -> action.accept(login.attempt())));
    }

    /** Returns the login that this answers, or null if none of ours. */
    Offered onLoggedIn(int sessionId, int epoch, long token) {
        if (sessionId >= newestEpochs.length) {
            newestEpochs = Arrays.copyOf(newestEpochs, 2 * Integer.highestOneBit(sessionId));
        }
        newestEpochs[sessionId] = epoch;
        Offered winner = null;
        for (Offered login : removeThrough(sessionId, epoch)) {
            if (login.replacedEpoch() == epoch - 1 && login.token() == token) {
                winner = login;
            } else {
                onLost.accept(login.attempt());
            }
        }
        return winner;
    }

    /**
     * After a gap in the output, which has ended every connection. A login that was sequenced within the gap would stay for ever,
     * but ending it blindly could evict the same client's login at another desk, so a replica is asked whose it is.
     */
    void endThoseMissed() {
        for (List<Offered> racing : offered.values()) {
            for (Offered login : racing) {
                login.attempt().askStanding(replicas, () -> true, standing -> endIfMissed(login, standing.verdict()));
            }
        }
    }

    private void endIfMissed(Offered login, LoginVerdict verdict) {
        int sessionId = login.attempt().sessionId();
        List<Offered> racing = offered.getOrDefault(sessionId, List.of());
        if (racing.contains(login) && verdict.epoch() > login.replacedEpoch()) {
            removeThrough(sessionId, login.replacedEpoch() + 1);
            if (verdict.epoch() == login.replacedEpoch() + 1 && verdict.holder() == deskAddress) {
                intake.logout(sessionId, verdict.epoch());
            }
        }
    }

    /** Those that a login with this epoch has decided. */
    private List<Offered> removeThrough(int sessionId, int epoch) {
        List<Offered> racing = offered.get(sessionId);
        if (racing == null) {
            return List.of();
        }
        List<Offered> decided =
                racing.stream().filter(login -> login.replacedEpoch() < epoch).toList();
        racing.removeAll(decided);
        if (racing.isEmpty()) {
            offered.remove(sessionId);
        }
        return decided;
    }
}
