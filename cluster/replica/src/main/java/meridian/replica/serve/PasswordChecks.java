package meridian.replica.serve;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import meridian.protocol.Credential;

/**
 * Compares passwords with credentials, for one role's thread. A slow hash is worked out in the background, one at a time, so
 * that guessing at an operator's password holds up no order. Once the right password has been seen, a fast hash of it is
 * kept in memory, and guesses no longer stand in its owner's way.
 */
public final class PasswordChecks {
    public enum Result {
        RIGHT,
        WRONG,
        /** The caller will be told when to ask again. */
        LATER
    }

    private record Claim(ByteBuffer credential, String password) {}

    private record Waiting(Claim claim, BooleanSupplier wanted, Runnable askAgain) {}

    private static final int MOST_WRONG_REMEMBERED = 4_096;

    private final Executor background;
    private final Executor roleThread;
    private final Map<ByteBuffer, byte[]> fastBySlow = new HashMap<>();
    private final Set<Claim> wrong = new HashSet<>();
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private boolean working;

    PasswordChecks(Executor background, Executor roleThread) {
        this.background = background;
        this.roleThread = roleThread;
    }

    Result check(byte[] credential, String password, BooleanSupplier wanted, Runnable askAgain) {
        if (!Credential.isSlow(credential)) {
            return Credential.matches(credential, password) ? Result.RIGHT : Result.WRONG;
        }
        Claim claim = new Claim(ByteBuffer.wrap(credential), password);
        Result known = known(claim);
        if (known == Result.LATER) {
            waiting.add(new Waiting(claim, wanted, askAgain));
            startNext();
        }
        return known;
    }

    private Result known(Claim claim) {
        byte[] fast = fastBySlow.get(claim.credential());
        if (fast != null) {
            return Credential.matches(fast, claim.password()) ? Result.RIGHT : Result.WRONG;
        }
        return wrong.contains(claim) ? Result.WRONG : Result.LATER;
    }

    private void startNext() {
        while (!working && !waiting.isEmpty()) {
            Waiting next = waiting.remove();
            if (!next.wanted().getAsBoolean()) {
                continue;
            }
            if (known(next.claim()) == Result.LATER) {
                working = true;
                background.execute(() -> hash(next));
            } else {
                next.askAgain().run();
            }
        }
    }

    private void hash(Waiting check) {
        Claim claim = check.claim();
        boolean right = Credential.matches(claim.credential().array(), claim.password());
        roleThread.execute(() -> {
            working = false;
            remember(claim, right);
            check.askAgain().run();
            startNext();
        });
    }

    private void remember(Claim claim, boolean right) {
        if (right) {
            fastBySlow.put(claim.credential(), Credential.of(claim.password()));
            return;
        }
        if (wrong.size() == MOST_WRONG_REMEMBERED) {
            wrong.clear();
        }
        wrong.add(claim);
    }
}
