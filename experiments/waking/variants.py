"""After trace.py: has every process change design twice a second, by the clock that they share, so that all designs meet the same noise."""
from pathlib import Path

SWITCH = '''
    public static final int NO_SEND_TIMER = 1, NO_CROWD_NAP = 2, EARLY_ENTRIES = 4, DIRECT = 8, UNCERTIFIED = 16, PROMPT_LOAD = 32, NAPS = 64,
            SPIN = 128, SHORT_SPIN = 256, ONE_ENTRY = 512;
    private static final int[] PLAN = java.util.Arrays.stream(System.getenv().getOrDefault("PLAN", "0").split(",")).mapToInt(Integer::parseInt).toArray();

    public static boolean is(int design) {
        return (PLAN[(int) (System.nanoTime() / 500_000_000 % PLAN.length)] & design) != 0;
    }
'''
CHANGES = [
    ("platform/Trace", "private Trace() {", SWITCH + "private Trace() {"),
    ("orders/Intake", "sentNanos + SEND_INTERVAL_NANOS", "sentNanos + (T.is(T.NO_SEND_TIMER) ? 0 : SEND_INTERVAL_NANOS)"),
    ("net/NettyClientNetwork", "links.size() >= CROWD_LINKS", "links.size() >= CROWD_LINKS && !T.is(T.NO_CROWD_NAP)"),
    ("intake/Intake", ">= HICCUP_NANOS", ">= (T.is(T.EARLY_ENTRIES) ? 150_000 : HICCUP_NANOS)"),
    ("intake/Intake", "< ENTRIES_IN_FLIGHT", "< (T.is(T.ONE_ENTRY) ? 1 : ENTRIES_IN_FLIGHT)"),
    ("load/Phases", "Math.max(SHORTEST_WAIT_NANOS", "Math.max(T.is(T.PROMPT_LOAD) ? 1 : SHORTEST_WAIT_NANOS"),
    ("node/DutyThread", "Math.min(spinNanos,", "Math.min(!duty.isOnOrderPath() ? 0 : T.is(T.SPIN) ? 2_000_000 : T.is(T.SHORT_SPIN) ? 100_000 : spinNanos,"),
    ("stream/RelayTail", "notified ? UPKEEP_NANOS", "T.is(T.NAPS) && node.config().executesOrders() ? 50_000 : notified ? UPKEEP_NANOS"),
    # Witnesses take blocks from a majority of sequencers themselves, as a relay does.
    ("relay/Quorum", "final class Quorum", "public final class Quorum"),
    ("relay/Quorum", "Quorum(Node node", "public Quorum(Node node"),
    ("relay/Quorum", "Block blockAt(", "public Block blockAt("),
    ("relay/Quorum", "void follow(", "public void follow("),
    ("stream/RelayTail", "private long head;", "private long head, plannedNanos; private Network network; private meridian.stream.relay.Quorum direct;"),
    ("stream/RelayTail", "this.node = node;", "this.node = node; this.network = network;"),
    ("stream/RelayTail", "return this;", "if (ordersWait) direct = new meridian.stream.relay.Quorum(node, network); return this;"),
    ("stream/RelayTail", "if (openLocalBlock(sequence)) {", '''
        if (direct != null) {
            if (System.nanoTime() - plannedNanos > 2_000_000) {
                plannedNanos = System.nanoTime();
                if (T.is(T.DIRECT)) direct.follow(sequence, 0, plannedNanos); else direct.close();
            }
            Block sent = T.is(T.DIRECT) ? direct.blockAt(sequence) : null;
            if (sent != null) {
                sent.buffer().getBytes(sent.offset(), block.reserve(sent.length()), 0, sent.length());
                if (openIfChained(sequence)) return true;
            }
        }
        if (openLocalBlock(sequence)) {'''),
    # The most that comparing at the front end could gain: the core wakes the gateway, which sends at once, and nobody compares. It is not safe.
    ("host/RoleHost", "long certified = line.standing().certified();", '''long certified = Math.max(serving.certified(),
        name == NodeRole.GATEWAY && T.is(T.UNCERTIFIED) ? line.standing().applied() : line.standing().certified());'''),
    ("host/RoleLine", "ring.isFillingUp() && looks == null",
     "(ring.isFillingUp() && looks == null) || (T.is(T.UNCERTIFIED) && ring.channels().contains(meridian.protocol.Channel.RESPONSE))"),
]
for name, old, new in CHANGES:
    (path,) = Path().glob(f"*/*/src/main/**/{name}.java")
    assert old in path.read_text(), old
    path.write_text(path.read_text().replace(old, new.replace("T.", "meridian.platform.Trace."), 1))
