import java.nio.ByteBuffer;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;

/** Writes and reads FIX for one session of a clearing firm. */
abstract class Engine extends Reader {
    private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS");
    private static final int OTHER = -1, VARIES = -2;
    private static final int[] PLACES = new int[1000];

    static {
        Arrays.fill(PLACES, OTHER);
        for (int tag : new int[] {8, 9, 10, 34, 43, 49, 52, 56, 97, 122}) PLACES[tag] = VARIES;
        for (int i = 0; i < Kind.REPORT_TAGS.length; i++) PLACES[Kind.REPORT_TAGS[i]] = i;
    }

    final int firm, engine;
    /** Its own next number. */
    long mine;

    private final String target;

    Engine(Loop loop, int purpose, int frontEnd, int firm, int engine, String target) {
        super(loop, Kind.CLEARING, purpose, frontEnd, 1250 * Bytes.MS);
        this.firm = firm;
        this.engine = engine;
        this.target = target;
    }

    abstract void onLogon(long number);

    /** The type is the first letter of MsgType, and the report is as Kind.REPORT has it. */
    abstract void onMessage(int type, long number, long next, byte[] report, byte[] message);

    void logOn() { send("A", "98=0|108=1|553=" + Market.engineSession(firm, engine) + "|554=" + Market.PASSWORD + "|"); }

    void send(String type, String fields) { send(type, mine++, fields); }

    void send(String type, long number, String fields) {
        String body = ("35=" + type + "|49=OUTSIDER|56=" + target + "|34=" + number + "|52=" + sendingTime() + "|" + fields).replace('|', '\1');
        String whole = "8=FIX.4.4\0019=" + body.length() + "\1" + body;
        wire.write(Bytes.ascii(whole + String.format("10=%03d\1", whole.chars().sum() & 255)));
    }

    static String sendingTime() { return TIME.format(LocalDateTime.now(ZoneOffset.UTC)); }

    @Override
    public void onPacket(Wire from, int ignored, byte[] message) {
        ByteBuffer report = Bytes.view(new byte[8 * (Kind.REPORT_TAGS.length + 2)]).putLong(0, firm);
        long number = 0, next = 0, hash = 0, checksum = -1;
        int type = 0, sum = 0;
        for (int at = 0; at < message.length; at++) {
            int tag = 0, start = at;
            while (message[at] != '=') tag = tag * 10 + message[at++] - '0';
            int first = ++at, place = tag < PLACES.length ? PLACES[tag] : OTHER;
            long value = 0;
            for (boolean digits = true; message[at] != 1; at++) {
                if (message[at] == '-' && at > first) digits = false;
                if (digits && message[at] >= '0' && message[at] <= '9') value = value * 10 + message[at] - '0';
                if (place == OTHER) hash = hash * 31 + message[at];
            }
            if (place >= 0) report.putLong(8 + 8 * place, message[first] == '-' ? -value : value);
            if (tag == 35) type = message[first];
            if (tag == 34) number = value;
            if (tag == 36) next = value;
            if (tag == 10) checksum = value;
            else for (int i = start; i <= at; i++) sum += message[i];
        }
        if (checksum != (sum & 255)) note("notice", "garbled " + Bytes.text(message));
        if (type == '5' || type == '3' && number == 0) {
            note("notice", "logout " + field(message, 58));
            onLost(from, "logout");
        } else if (type == 'A' && field(message, 35).equals("A")) onLogon(number);
        else onMessage(type, number, type == '4' ? next : number + 1, report.putLong(report.capacity() - 8, hash).array(), message);
    }

    static String field(byte[] message, int tag) {
        String text = Bytes.text(message);
        int at = text.indexOf("\1" + tag + "=");
        return at < 0 ? "" : text.substring(text.indexOf('=', at) + 1, text.indexOf(1, at + 1));
    }
}
