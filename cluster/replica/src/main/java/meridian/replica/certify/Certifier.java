package meridian.replica.certify;

import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import meridian.stream.StreamTail;
import org.agrona.collections.Int2ObjectHashMap;

/** Decides how far a majority of witnesses agrees with this replica, and whether one agrees against it. */
public final class Certifier implements StreamTail.AttestationHandler {
    private record Change(long sequence, int[] witnesses, boolean isPromotion) {}

    private final ChainHistory own;
    private final Int2ObjectHashMap<Testimony> testimonies = new Int2ObjectHashMap<>();
    private final Queue<Change> changes = new ConcurrentLinkedQueue<>();
    private int[] witnesses;
    private long certified;

    /** Starts at the newest number of the chain, which must come from a certified snapshot or be 0. */
    public Certifier(ChainHistory own, int[] witnesses) {
        this.own = own;
        this.witnesses = witnesses;
        this.certified = own.newest();
    }

    @Override
    public void onAttestation(int witnessId, long sequence, long chain) {
        testimony(witnessId).hear(sequence, chain, own);
    }

    /**
     * The new set takes over once the old one has certified the change. Otherwise a replica whose list of witnesses was
     * the very thing damaged could choose who judges it.
     *
     * <p>This alone is for the core's thread, which must call it before it publishes that number's chain value.
     */
    public void witnessesChanged(long sequence, int[] newWitnesses) {
        changes.add(new Change(sequence, newWitnesses, false));
    }

    /** The same for another site's witnesses, who take over at once. What the old ones have said of later numbers may be of another history. */
    public void witnessesPromoted(long sequence, int[] newWitnesses) {
        changes.add(new Change(sequence, newWitnesses, true));
    }

    /** For a replica that is replaying history and serves nobody: the witnesses of those days may be long gone. */
    public void adoptNewestWitnesses() {
        while (!changes.isEmpty()) {
            Change change = changes.remove();
            witnesses = change.witnesses();
            if (change.isPromotion()) {
                testimonies.keySet().removeIf(id -> !isWitness(id));
            }
        }
    }

    /** Returns the number up to which output may be released. */
    public long advance() {
        if (!changes.isEmpty() && changes.stream().anyMatch(Change::isPromotion)) {
            adoptNewestWitnesses();
        }
        long agreed = agreedByMajority();
        while (!changes.isEmpty() && agreed >= changes.element().sequence()) {
            Change change = changes.remove();
            certified = Math.max(certified, change.sequence());
            witnesses = change.witnesses();
            agreed = agreedByMajority();
        }
        certified = Math.max(certified, agreed);
        return certified;
    }

    public long certified() {
        return certified;
    }

    /** Whether a majority has attested numbers that this replica has yet to reach. */
    public boolean witnessesAreAhead() {
        return countAhead() >= majority();
    }

    public boolean anyWitnessIsAhead() {
        return countAhead() > 0;
    }

    private int countAhead() {
        int ahead = 0;
        for (int witness : witnesses) {
            ahead += testimony(witness).hasPending() ? 1 : 0;
        }
        return ahead;
    }

    public boolean changePending() {
        return !changes.isEmpty();
    }

    public int[] witnesses() {
        return witnesses;
    }

    public boolean isWitness(int nodeId) {
        for (int witness : witnesses) {
            if (witness == nodeId) {
                return true;
            }
        }
        return false;
    }

    /** Whether any witness differs from us where no majority has yet decided who is right. */
    public boolean disputed() {
        return anyDissentAfter(certified);
    }

    private boolean anyDissentAfter(long sequence) {
        for (int witness : witnesses) {
            if (testimony(witness).dissentsAfter(sequence)) {
                return true;
            }
        }
        return false;
    }

    /**
     * The witnesses that outvote us, or none. They must agree with each other: two that are each wrong in their own way
     * would otherwise fence every healthy replica at once.
     */
    public List<Integer> majorityAgainst() {
        if (!anyDissentAfter(0)) {
            return List.of();
        }
        for (int witness : witnesses) {
            for (Map.Entry<Long, Long> dissent : testimony(witness).dissents().entrySet()) {
                List<Integer> alike = IntStream.of(witnesses)
                        .filter(other -> dissent.getValue()
                                .equals(testimony(other).dissents().get(dissent.getKey())))
                        .boxed()
                        .toList();
                if (alike.size() >= majority()) {
                    return alike;
                }
            }
        }
        return List.of();
    }

    private long agreedByMajority() {
        for (int witness : witnesses) {
            testimony(witness).compareReached(own);
        }
        long best = 0;
        for (int witness : witnesses) {
            long candidate = testimony(witness).agreedThrough();
            int votes = 0;
            for (int other : witnesses) {
                votes += testimony(other).agreedThrough() >= candidate ? 1 : 0;
            }
            best = votes >= majority() ? Math.max(best, candidate) : best;
        }
        return best;
    }

    private int majority() {
        return majorityOf(witnesses);
    }

    public static int majorityOf(int[] witnesses) {
        return witnesses.length / 2 + 1;
    }

    private Testimony testimony(int witnessId) {
        return testimonies.computeIfAbsent(witnessId, id -> new Testimony());
    }
}
