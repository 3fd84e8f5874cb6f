package meridian.core.theft;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import meridian.protocol.sbe.Side;

/** An episode in words: one line for each record, with what came of it. It costs next to nothing while it is off. */
final class Transcript {
    private final List<String> lines = new ArrayList<>();
    private boolean on;
    private boolean lastChangedNothing;

    static String verb(Side side) {
        return side == Side.Buy ? "buys" : "sells";
    }

    void switchOn(boolean wanted) {
        on = wanted;
    }

    void record(Supplier<String> text) {
        if (on) {
            if (lastChangedNothing) {
                lines.remove(lines.size() - 1);
            }
            lines.add(text.get());
        }
        lastChangedNothing = false;
    }

    /** The line is left out, unless it turns out to be the last. */
    void changedNothing() {
        lastChangedNothing = on;
    }

    void result(Supplier<String> text) {
        if (on) {
            int last = lines.size() - 1;
            lines.set(last, lines.get(last) + (lines.get(last).contains(" -> ") ? "; " : " -> ") + text.get());
        }
    }

    List<String> lines() {
        return lines;
    }
}
