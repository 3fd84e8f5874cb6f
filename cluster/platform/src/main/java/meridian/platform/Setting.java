package meridian.platform;

/** The keys of the cluster file's {@code [settings]} table, which spells them in lower case. */
public enum Setting {
    // A thread that spins need not be woken. It is off because each one on the order path then takes a whole processor.
    // Set it to about 2,000 where each has a processor to itself (journal/247).
    SPIN_US(0, 0, 1_000_000, "How long a thread on the order path looks for more work before it sleeps"),

    // Sequencer
    ELECTION_TIMEOUT_MS(200, 50, 60_000, "A leader that is silent for this long is replaced"),
    ENTRY_INTERVAL_US(
            0, 0, 10_000, "The least time between Raft entries; 0 is none under a light load, and up to 2,000 at peak"),
    // Spares each order the round trip to another place. It is off because the loss of the trading site then loses
    // confirmed orders, and needs an operator. Set it only if no third place can be near that site (journal/911).
    MAX_LOSS_MS(
            0,
            0,
            3_600_000,
            "With two sites, orders wait for neither other place, and a promotion may lose this much trading"),

    // Spares each order the round trip to the other site, and lets the venue outlast its standby. It is off because the
    // loss
    // of the trading site then loses confirmed orders, and a site that is cut off confirms more (journal/1601).
    ACCEPT_UNBOUNDED_LOSS(
            0,
            0,
            1,
            "1 lets orders at two sites alone not wait for the standby, so that a promotion loses whatever had not reached it"),

    // Stream
    SEGMENT_MB(64, 1, 1024, "The size of one stream file"),
    // Keeps all history for audits and offline replay; there is no gain in speed to measure. It is off because nothing
    // ever empties the archive, which grows by about 55 bytes a message. Turn it on if history must outlast retention,
    // and somebody moves the files away (journal/095, journal/145, journal/bugs/D3).
    ARCHIVE_STREAM(
            0, 0, 1, "1 moves stream files that are past retention into stream-archive instead of deleting them"),
    HISTORY_MB_PER_S(
            200, 1, 10_000, "How fast one node sends old stream files to each reader; a leader sends at half that"),
    SCRUB_MB_PER_S(4, 1, 10_000, "How fast a node reads its stream files and archived output, to find and mend damage"),
    DISK_LOW_MB(4096, 1, 1 << 24, "With less room on sequencers or relays, the venue takes only closing orders"),
    DISK_FULL_MB(1024, 1, 1 << 24, "With less than this, it cancels every order and halts"),

    // Replicas
    INITIAL_RULES(0, 0, 255, "The rule version of a new cluster; 0 is the newest that the binary has"),
    SNAPSHOT_EVERY_MESSAGES(10_000_000, 100, Long.MAX_VALUE, "A snapshot is taken after this many messages"),
    SNAPSHOT_EVERY_S(600, 1, 86_400, "or after this long"),
    INITIAL_RETENTION_S(
            345_600,
            1,
            Integer.MAX_VALUE,
            "How long a new cluster keeps the sequence, responses and reports; later, only set-retention changes it"),
    RETAIN_MESSAGES(1_000_000_000, 0, Long.MAX_VALUE, "This much of the sequence stays even once that period is over"),
    RETAIN_MB(65_536, 4, 1 << 30, "unless it is larger than this; history that no snapshot covers always stays"),
    OUTPUT_ARCHIVE_MB(
            4096,
            1,
            1 << 24,
            "Each snapshotter keeps this much market data, and at least this much of responses and reports"),
    RECENT_OUTPUT_MB(
            128,
            8,
            1024,
            "Memory for the newest output of a serving replica; older output is archived. Unless set, it doubles for each 2 GB of heap above 4"),
    WARM_UP_MS(2_500, 0, 60_000, "A starting replica rehearses on a scratch venue for this long before it serves"),

    // Market data
    FEEDS_CONNECTIONS(
            10_000, 1, 1_000_000, "Subscribers that one feeds front end takes; keep it under the open-file limit"),
    FEEDS_CONNECTIONS_PER_ACCOUNT(32, 1, 1_000_000, "How many of them may be of one account"),
    FIX_THREADS(
            0,
            0,
            16,
            "Threads for FIX in each clearing front end; 0 is one for every 2 processors, at most 4, or 1 on a machine with several such front ends"),
    FIX_TRADERS(20_000, 1, 1_000_000, "Traders' FIX connections at each clearing front end; each needs an open file"),
    FEEDS_THREADS(
            0,
            0,
            16,
            "Threads for subscribers in each feeds front end; 0 is one for every 16 processors, at most 4, and 2 or more alone on a machine with 4"),
    // Gateway
    GATEWAY_CONNECTIONS(
            18_000, 1, 10_000_000, "More clients go to other gateways; keep it 2,000 a desk under the open-file limit"),
    GATEWAY_DESKS(
            0,
            0,
            16,
            "Threads for traders' sockets in each front end, one for 30,000 requests a second; 0 fits the machine"),
    GATEWAY_TIMEOUT_MS(3_000, 2_000, 600_000, "A silent gateway's sessions are ended after this long");

    private final long defaultValue;
    private final long min;
    private final long max;
    private final String meaning;

    Setting(long defaultValue, long min, long max, String meaning) {
        this.defaultValue = defaultValue;
        this.min = min;
        this.max = max;
        this.meaning = meaning;
    }

    public long defaultValue() {
        return defaultValue;
    }

    public long min() {
        return min;
    }

    public long max() {
        return max;
    }

    public String meaning() {
        return meaning;
    }
}
