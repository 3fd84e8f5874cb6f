package meridian.risk.liquidation;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Finds the accounts that are below their maintenance margin, with work that follows the trading and not the number of accounts.
 *
 * <p>Each account is either <i>guarded</i> by the price levels in {@link Holdings}, and costs the core nothing, or <i>unguarded</i>, and
 * checked in every pass. It loses its guard when it changes or a price reaches one of its levels, and gets a new one when it is read in full
 * and found safe. One with n positions is read at most in every nth pass, so a busy account costs little more than its checks.
 */
final class MarginWatch {
    private static final long PASS_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long SURVEY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    /** 20,000 records a second are more than price feeds alone send. Below that, with nobody in distress, the replica may sleep for a whole pass. */
    private static final long NANOS_PER_RECORD_WHEN_BUSY = 50_000;

    private static final int ACCOUNTS_PER_LOOK = 1_024;
    /** Or prices that swing to and fro could keep a pass from ending. */
    private static final int MOST_ENDANGERED_PER_LOOK = 768;

    private static final int BETWEEN_PASSES = -1;

    private final Looks looks;
    private final Holdings holdings;
    private final Consumer<Distress> onDistress;
    private final Survey survey = new Survey();
    private final Deque<Inspection> spareInspections = new ArrayDeque<>();
    private final BitSet unguarded = new BitSet();
    /** Those of them that a price has reached. They do not wait for a pass. */
    private final BitSet endangered = new BitSet();

    private final IntConsumer endanger = this::endanger;
    private int[] passesBeforeReading = new int[0];
    private int nextEndangered;
    private int nextInPass = BETWEEN_PASSES;
    private long passAtNanos;
    private long surveyAtNanos;
    private boolean surveying;
    private boolean busy;
    private int accounts;

    MarginWatch(Looks looks, Holdings holdings, Consumer<Distress> onDistress, long nowNanos) {
        this.looks = looks;
        this.holdings = holdings;
        this.onDistress = onDistress;
        passAtNanos = nowNanos - PASS_NANOS;
        surveyAtNanos = nowNanos - PASS_NANOS;
    }

    void step(long nowNanos, boolean anyDistressed) {
        long sinceSurveyNanos = nowNanos - surveyAtNanos;
        if (!surveying && sinceSurveyNanos >= (busy || anyDistressed ? SURVEY_NANOS : PASS_NANOS)) {
            surveying = true;
            surveyAtNanos = nowNanos;
            looks.ask(survey::take, taken -> onSurvey(sinceSurveyNanos));
        }
        if (hasAccountsDue()) {
            inspect();
        }
    }

    /** How long it has nothing to do, unless an answer comes or somebody is in distress. */
    long idleNanos(long nowNanos) {
        return hasAccountsDue() ? 0 : surveyAtNanos + (busy ? SURVEY_NANOS : PASS_NANOS) - nowNanos;
    }

    int accounts() {
        return accounts;
    }

    /** Adds the accounts that {@link Holdings} may not have as they now are. */
    void addUnguardedTo(BitSet accounts) {
        accounts.or(unguarded);
    }

    void onReadings(Readings readings) {
        for (int index = 0; index < readings.accounts(); index++) {
            Readings.Account account = readings.account(index);
            unguarded.set(account.id(), !holdings.update(account, readings));
            passesBeforeReading[account.id()] = account.end() - account.first() - 1;
        }
    }

    private boolean hasAccountsDue() {
        return nextInPass != BETWEEN_PASSES || !endangered.isEmpty();
    }

    private void onSurvey(long sinceLastNanos) {
        surveying = false;
        accounts = survey.accounts;
        busy = survey.records >= sinceLastNanos / NANOS_PER_RECORD_WHEN_BUSY;
        unguarded.or(survey.touched);
        if (unguarded.length() > passesBeforeReading.length) {
            passesBeforeReading = Arrays.copyOf(passesBeforeReading, 2 * Integer.highestOneBit(unguarded.length()));
        }
        for (int id = 1; id < survey.marks.length; id++) {
            holdings.onPrice(id, survey.marks[id], survey.fundingIndexes[id], endanger);
        }
        if (nextInPass == BETWEEN_PASSES && surveyAtNanos - passAtNanos >= PASS_NANOS) {
            passAtNanos = surveyAtNanos;
            nextInPass = unguarded.nextSetBit(0);
        }
    }

    private void endanger(int accountId) {
        if (!unguarded.get(accountId)) {
            unguarded.set(accountId);
            endangered.set(accountId);
        }
    }

    private void inspect() {
        Inspection next = spareInspections.isEmpty() ? new Inspection() : spareInspections.pop();
        while (next.toCheck.size() < MOST_ENDANGERED_PER_LOOK && !endangered.isEmpty()) {
            int later = endangered.nextSetBit(nextEndangered);
            nextEndangered = later >= 0 ? later : endangered.nextSetBit(0);
            endangered.clear(nextEndangered);
            include(nextEndangered, next);
        }
        while (next.toCheck.size() < ACCOUNTS_PER_LOOK && nextInPass != BETWEEN_PASSES) {
            include(nextInPass, next);
            nextInPass = unguarded.nextSetBit(nextInPass + 1);
        }
        looks.ask(next::take, this::onInspection);
    }

    private void include(int accountId, Inspection inspection) {
        inspection.toCheck.addInt(accountId);
        if (passesBeforeReading[accountId] > 0) {
            passesBeforeReading[accountId]--;
        } else {
            inspection.toRead.addInt(accountId);
        }
    }

    private void onInspection(Inspection taken) {
        taken.distressed.forEach(onDistress);
        onReadings(taken.readings);
        taken.clear();
        spareInspections.push(taken);
    }
}
