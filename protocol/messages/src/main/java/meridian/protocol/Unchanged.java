package meridian.protocol;

import java.util.stream.IntStream;

/** The field of an amendment that has one bit for each of its terms, in their order, which is set if that term is to stay as it is. */
public final class Unchanged {
    private Unchanged() {}

    /** @param terms each is null if it stays */
    public static short of(Object... terms) {
        return (short) IntStream.range(0, terms.length)
                .filter(place -> terms[place] == null)
                .map(place -> 1 << place)
                .sum();
    }

    public static <T> T choose(short unchanged, int place, T present, T given) {
        return (unchanged & (1 << place)) != 0 ? present : given;
    }
}
