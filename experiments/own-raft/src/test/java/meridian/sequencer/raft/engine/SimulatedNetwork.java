package meridian.sequencer.raft.engine;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;

/** Carries actions between nodes, and drops, delays, repeats and cuts them. Its time is the simulation's, in milliseconds. */
final class SimulatedNetwork {
    private record Flight(long dueMillis, long order, Runnable arrival) {}

    private final RandomGenerator random;
    private final boolean[][] cut;
    private final PriorityQueue<Flight> flights =
            new PriorityQueue<>(Comparator.comparingLong(Flight::dueMillis).thenComparingLong(Flight::order));
    private long sent;
    private long nowMillis;

    /** The share of messages that is dropped, and likewise that is repeated, and that is held up. */
    private double badness;

    SimulatedNetwork(RandomGenerator random, int nodes) {
        this.random = random;
        cut = new boolean[nodes + 1][nodes + 1];
    }

    long nowMillis() {
        return nowMillis;
    }

    void setBadness(double share) {
        badness = share;
    }

    void cut(int from, int to) {
        cut[from][to] = true;
    }

    boolean joins(int one, int other) {
        return !cut[one][other] && !cut[other][one];
    }

    void heal() {
        for (boolean[] row : cut) {
            Arrays.fill(row, false);
        }
    }

    void send(int from, int to, Runnable arrival) {
        if (cut[from][to] || isBad()) {
            return;
        }
        for (int copies = isBad() ? 2 : 1; copies > 0; copies--) {
            long delayMillis = isBad() ? random.nextLong(1L << random.nextInt(1, 12)) : 0;
            flights.add(new Flight(nowMillis + 1 + delayMillis, sent++, arrival));
        }
    }

    void pass(long millis) {
        nowMillis += millis;
        while (!flights.isEmpty() && flights.peek().dueMillis() <= nowMillis) {
            flights.remove().arrival().run();
        }
    }

    private boolean isBad() {
        return random.nextDouble() < badness;
    }
}
