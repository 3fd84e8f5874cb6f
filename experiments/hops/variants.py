"""After trace.py: has every process try the designs of PLAN in turn, by the wall clock. Each number is a sum of these bits."""
from pathlib import Path

PLAN = "0,4099,4096,2,4,16,32,8192,8196,64,128,512"  # Unless the environment has another.
CHANGES = [
    # 1: submitters are told of commits every 2 ms, as in 0.3.0.
    ("intake/Submitter", "REPORT_NANOS - Math", "(T.on(1) ? 2_000_000 : REPORT_NANOS) - Math"),
    # 2: four entries in flight with no spacing, as in 0.3.0.
    ("intake/Intake", "(isLarge ?", "(isLarge || T.on(2) && !awaitsOwnDisk() ?"),
    ("intake/EntryPace", "* SPACING_NANOS", "* (T.on(2) ? 0 : SPACING_NANOS)"),
    # 4096: nothing is compressed, as in 0.3.0.
    ("net/Lz4Frames", "if (length < SMALLEST_BYTES", "if (T.on(4096) || length < SMALLEST_BYTES"),
    # 4: relays hear attestations every 10 ms.
    ("certify/Attester", ">= intervalNanos;", ">= intervalNanos * (T.on(4) ? 10 : 1);"),
    # 8: a desk sends once in 2 ms, and 16: once a millisecond.
    ("orders/Intake", "if (unsent || nowNanos - polledNanos >= UPKEEP_INTERVAL_NANOS)", "if (T.on(24) ? untilSend() == 0 : unsent || nowNanos - polledNanos >= UPKEEP_INTERVAL_NANOS)"),
    ("orders/Intake", "boolean hasUnsent() {", "long untilSend() { return Math.max(0, polledNanos + (T.on(8) ? 2_000_000 : T.on(16) ? 1_000_000 : 0) - clockNanos()); } boolean hasUnsent() {"),
    ("orders/FrontDesk", "if (intake.hasUnsent()) {", "if (intake.hasUnsent()) { if (T.on(24)) return intake.untilSend();"),
    # 32: entries are 2 ms apart, 256: 3.5 ms, and 8192: the load does not space them.
    ("intake/EntryPace", "return fixedNanos ==", "return T.on(8192) ? 0 : T.on(256) ? 3_500_000 : T.on(32) ? 2_000_000 : fixedNanos =="),
    # 64: the log is written with O_DSYNC.
    ("raft/SegmentFile", "file = openUncached(path);", "file = openUncached(path); try { synced = FileChannel.open(path, WRITE, direct(), java.nio.file.StandardOpenOption.DSYNC); } catch (ReflectiveOperationException e) { throw new IOException(e); }"),
    ("raft/SegmentFile", "void force() throws IOException {", "private final FileChannel synced; private boolean syncs; void force() throws IOException { if (T.on(64)) { syncs = true; write(); syncs = false; return; }"),
    ("raft/SegmentFile", "file.write(wholeBlocks", "(syncs ? synced : file).write(wholeBlocks"),
    ("raft/SegmentFile", "try (file) {", "try (file; synced) {"),
    # 128: the stream is forced every 2 MB.
    ("log/SegmentWriter", "unforcedBytes >= SharedDisk.BURST_BYTES", "unforcedBytes >= SharedDisk.BURST_BYTES * (T.on(128) ? 8 : 1)"),
    # 512: the threads of relays and the witnesses' cores spin for 2 ms.
    ("node/DutyThread", "Math.min(spinNanos, nanos)", 'Math.min(T.on(512) && (thread.getName().endsWith("/relay") || thread.getName().matches("matching.*/(core|replica)")) ? 2_000_000 : spinNanos, nanos)'),
    # 1024: one entry in flight, and 2048: two.
    ("intake/Intake", "boolean isLarge =", "if (T.on(3072) && indicesInFlight.size() >= (T.on(1024) ? 1 : 2)) return false; boolean isLarge ="),
    ("platform/Trace", "public static int design() {", f"""private static final int[] PLAN = java.util.Arrays.stream(System.getenv().getOrDefault("PLAN", "{PLAN}").split(",")).mapToInt(Integer::parseInt).toArray();
    public static boolean on(int bits) {{ return (PLAN[(int) (System.currentTimeMillis() / 600 % PLAN.length)] & bits) != 0; }}
    public static int design() {{ long now = System.currentTimeMillis(); if (ON) return now % 600 < 130 || now % 600 > 520 ? -1 : PLAN[(int) (now / 600 % PLAN.length)];"""),
]

for name, old, new in CHANGES:
    (path,) = Path().glob(f"*/*/src/main/**/{name}.java")
    text = path.read_text()
    assert old in text, (name, old)
    path.write_text(text.replace(old, new.replace("T.on", "meridian.platform.Trace.on"), 1))
