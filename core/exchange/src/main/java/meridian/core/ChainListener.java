package meridian.core;

/** Hears each record's chain value, after that record's outputs. */
@FunctionalInterface
public interface ChainListener {
    ChainListener NOBODY = (sequence, chain) -> {};

    void onChain(long sequence, long chain);
}
