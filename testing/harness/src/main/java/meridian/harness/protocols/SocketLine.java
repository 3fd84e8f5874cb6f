package meridian.harness.protocols;

import meridian.platform.net.Link;

/** The WebSocket for orders. Its messages are all short, and its mask is 0. */
final class SocketLine extends WebLine {
    private static final char WHOLE_TEXT = 0x81;
    private static final int MASKED = 0x80;
    private static final int TWO_BYTE_LENGTH = 126;

    private boolean isUpgraded;

    SocketLine(Room room, int trader) {
        super(room, trader);
    }

    @Override
    public void onOpen(Link opened) {
        write(
                "GET /v5/trade HTTP/1.1\r\nHost: venue\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
                        + "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==" + END_OF_HEAD);
    }

    @Override
    void write(Instruction instruction) {
        writeFrame("{\"reqId\":\"" + instruction.id() + "\",\"header\":{\"X-BAPI-TIMESTAMP\":\""
                + System.currentTimeMillis() + "\"},\"op\":\"order." + operation(instruction) + "\",\"args\":["
                + fields(instruction) + "]}");
    }

    @Override
    void writeHeartbeat() {
        writeFrame("{\"op\":\"ping\"}");
    }

    private void writeFrame(String text) {
        int length = text.length();
        String size = length < TWO_BYTE_LENGTH
                ? String.valueOf((char) (MASKED | length))
                : new String(
                        new char[] {MASKED | TWO_BYTE_LENGTH, (char) (length >> Byte.SIZE), (char) (length & 0xFF)});
        write(WHOLE_TEXT + size + "\0\0\0\0" + text);
    }

    @Override
    int take(String bytes, int start) {
        if (!isUpgraded) {
            return takeUpgrade(bytes, start);
        }
        boolean isLong = bytes.length() > start + 1 && bytes.charAt(start + 1) == TWO_BYTE_LENGTH;
        int body = start + (isLong ? 4 : 2);
        if (body > bytes.length()) {
            return start;
        }
        int end = body + (isLong ? bytes.charAt(start + 2) << Byte.SIZE : 0) + bytes.charAt(body - 1);
        if (end > bytes.length()) {
            return start;
        }
        onMessage(bytes.charAt(start) == WHOLE_TEXT, bytes.substring(body, end));
        return end;
    }

    private int takeUpgrade(String bytes, int start) {
        int end = bytes.indexOf(END_OF_HEAD, start);
        if (end < 0) {
            return start;
        }
        isUpgraded = bytes.startsWith("HTTP/1.1 101", start);
        if (isUpgraded) {
            writeFrame(signer.auth());
        } else {
            giveUp(bytes.substring(end).strip());
        }
        return end + END_OF_HEAD.length();
    }

    private void onMessage(boolean isText, String text) {
        String operation = isText ? field(text, "\"op\":\"", '"') : "";
        if (operation.startsWith("order.")) {
            onAnswer(Long.parseLong(field(text, "\"reqId\":\"", '"')), text);
        } else if (operation.equals("auth") && text.contains("\"retCode\":0,")) {
            onReady();
        } else if (!operation.equals("pong")) {
            giveUp(text);
        }
    }
}
