package meridian.simulation;

import java.util.function.Supplier;

/** A broken promise. It is an error, so that no code under test takes it for something that it should survive. */
final class Violation extends AssertionError {
    Violation(String what) {
        super(what);
    }

    Violation(String what, Throwable cause) {
        super(what, cause);
    }

    static void unless(boolean kept, Supplier<String> what) {
        if (!kept) {
            throw new Violation(what.get());
        }
    }
}
