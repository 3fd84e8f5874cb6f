import java.nio.file.Path;
import meridian.core.store.Cold;

/** Counts 400,000 records of a tape's fall, after the first 1.2 million. */
public final class ColdLines {
    public static void main(String[] arguments) throws Exception {
        Turn turn = new Turn(Path.of(arguments[0]));
        long first = playTo(turn, 1_200_000);
        Cold.on = true;
        Cold.report(playTo(turn, first + 400_000) - first);
    }

    private static long playTo(Turn turn, long records) {
        long played = 0;
        while (played < records) {
            played = turn.get()[2];
        }
        return played;
    }
}
