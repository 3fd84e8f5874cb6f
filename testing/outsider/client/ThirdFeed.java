import java.util.SplittableRandom;

/** How the third of three price feeds behaves. Unless an act has chosen, that changes every seven seconds. */
enum ThirdFeed {
    SOUND(0), HALVED(0), DOUBLED(0), STUCK(0), LATE(-2), AHEAD(6), DEAD(0);

    static volatile ThirdFeed chosen;

    /** What it adds to the time of each observation. */
    final long offset;

    ThirdFeed(int seconds) { offset = seconds * Bytes.SECOND; }

    static ThirdFeed at(long time) {
        ThirdFeed how = chosen;
        long period = (time - Client.firstTrade) / (7 * Bytes.SECOND);
        return how != null ? how : period == 0 ? SOUND : values()[new SplittableRandom(1000L * Client.market.number("seed") + period).nextInt(values().length)];
    }
}
