import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/** The treasurer's changes to who may log in and trade, and what traders know of them. Only the office's thread makes changes. */
final class Access {
    private static final int SESSIONS = Client.market.endOfSessions();
    /** The generation of each password that has been acknowledged. */
    private static final AtomicIntegerArray GENERATIONS = new AtomicIntegerArray(SESSIONS);
    /** Odd from when a change is sent until the session can rely on getting in again. */
    private static final AtomicIntegerArray CHANGES = new AtomicIntegerArray(SESSIONS);
    private static final int[] ROTA = IntStream.range(0, SESSIONS).filter(Client.market::losesAccess).toArray();
    private static final Map<Long, Runnable> ON_OUTCOME = new HashMap<>();
    private static final ArrayDeque<Bar> BARS = new ArrayDeque<>();
    private static int turn;

    private record Bar(int template, int session) { }

    static int generation(int session) { return GENERATIONS.get(session); }
    static int changes(int session) { return CHANGES.get(session); }
    static boolean wasSteadySince(int session, int changes) { return changes % 2 == 0 && changes == changes(session); }
    static String password(int generation) { return generation == 0 ? Market.PASSWORD : "p" + generation; }

    /** Whose turn comes after that many more. */
    static int inTurn(int ahead) { return ROTA[Math.floorMod(turn + ahead, ROTA.length)]; }

    static byte[] credential(int session, int generation) {
        try {
            byte[] salt = Bytes.view(new byte[16]).putInt(session).putInt(generation).array();
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(salt);
            return Bytes.view(Arrays.copyOf(salt, 48)).position(16).put(digest.digest(Bytes.ascii(password(generation)))).array();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    static byte[] nextChange(long id, SplittableRandom random) {
        if (!BARS.isEmpty() && random.nextBoolean()) return undo(id);
        int session = inTurn(0), dice = random.nextInt(6);
        turn++;
        // In an outage the turn can come round before the last change has its outcome.
        if (changes(session) % 2 == 1) return flag(Bytes.BLOCK_ACCOUNT, Market.FIRST_TRADER, false);
        CHANGES.incrementAndGet(session);
        if (dice < 2) {
            BARS.add(new Bar(dice == 0 ? Bytes.DISABLE_SESSION : Bytes.BLOCK_ACCOUNT, session));
            return flag(BARS.peekLast().template, session, true);
        }
        ON_OUTCOME.put(id, () -> {
            GENERATIONS.incrementAndGet(session);
            CHANGES.incrementAndGet(session);
        });
        return Flow.request(Bytes.CHANGE_PASSWORD, 60).putInt(session).put(credential(session, generation(session) + 1)).array();
    }

    static List<byte[]> undoAll(long nextId) {
        List<byte[]> requests = new ArrayList<>();
        while (!BARS.isEmpty()) requests.add(undo(nextId + requests.size()));
        return requests;
    }

    private static byte[] undo(long id) {
        Bar bar = BARS.remove();
        ON_OUTCOME.put(id, () -> CHANGES.incrementAndGet(bar.session));
        return flag(bar.template, bar.session, false);
    }

    private static byte[] flag(int template, int session, boolean barred) {
        return Flow.request(template, 13).putInt(template == Bytes.BLOCK_ACCOUNT ? Market.account(session) : session).put((byte) (barred ? 1 : 0)).array();
    }

    static void onOutcome(long id) {
        if (ON_OUTCOME.containsKey(id)) ON_OUTCOME.remove(id).run();
    }
}
