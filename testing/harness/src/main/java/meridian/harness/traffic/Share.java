package meridian.harness.traffic;

/** One load process's part of the traders: every {@code count}th, so that each has its part of the busy ones. */
public record Share(int index, int count) {
    public int size(int traders) {
        return (traders - index + count - 1) / count;
    }

    /** The venue-wide number, from 0, of this share's nth trader. */
    public int trader(int nth) {
        return index + nth * count;
    }

    public long seed(long workloadSeed, int purpose) {
        return (workloadSeed * 1_009 + index) * 1_013 + purpose;
    }
}
