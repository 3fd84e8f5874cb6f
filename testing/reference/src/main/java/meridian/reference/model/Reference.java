package meridian.reference.model;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** The two fields in which a transfer may give its reference (section 9). */
record Reference(long given, String text) {
    private static final int TEXT_BYTES = 128;

    static Reference of(long given, IntUnaryOperator textByte) {
        StringBuilder text = new StringBuilder();
        for (int index = TEXT_BYTES - 1; index >= 0; index--) {
            if (textByte.applyAsInt(index) != 0 || !text.isEmpty()) {
                text.insert(0, (char) (textByte.applyAsInt(index) & 0xFF));
            }
        }
        return new Reference(given, text.toString());
    }

    boolean hasText() {
        return !text.isEmpty();
    }

    Reference twin() {
        String written = hasText() ? text : Long.toString(given);
        return new Reference(0, written.startsWith("hold:") ? written.substring(5) : "hold:" + written);
    }

    boolean isValid() {
        return hasText()
                ? given == 0
                        && text.chars().allMatch(each -> Numbers.between(each, 32, 126))
                        && text.equals(text.trim())
                        && !hasExponent()
                : given > 0;
    }

    private boolean hasExponent() {
        String[] parts = text.split("[Ee]", -1);
        return parts.length == 2
                && parts[0].matches("[+-]?\\d+([.,]\\d*)?")
                && parts[1].matches("[+-]?\\d+")
                && (parts[0].contains(".") || parts[0].contains(",") || !Character.isDigit(parts[1].charAt(0)));
    }

    boolean isFormula() {
        if (text.length() < 2 || text.startsWith("=")) {
            return text.length() >= 2;
        }
        String rest = text.substring(1);
        if ("+-@".indexOf(text.charAt(0)) < 0 || (!text.startsWith("@") && rest.matches("[\\d.,]+"))) {
            return false;
        }
        // Each token is a run of letters with the digits around it.
        return rest.matches(".*[\\d%)]")
                && Arrays.stream(rest.split("[ .,+*/^%()-]"))
                        .allMatch(token -> token.matches("\\d*|[A-Za-z]{1,3}\\d+"));
    }

    /** Null if it has none. */
    String cutSkeleton() {
        char[] digits = skeleton().toCharArray();
        boolean lostAny = false;
        for (int index = 0; index < digits.length; index++) {
            if (!Character.isDigit(digits[index])) {
                return null;
            }
            if (index >= 15 && digits[index] != '0') {
                digits[index] = '0';
                lostAny = true;
            }
        }
        return lostAny ? new String(digits) : null;
    }

    long number() {
        if (!hasText()) {
            return given;
        }
        if (text.length() <= 18 && text.charAt(0) != '0' && text.chars().allMatch(Character::isDigit)) {
            return Long.parseLong(text);
        }
        try {
            byte[] hash = MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.US_ASCII));
            return Math.max(1, new BigInteger(1, hash, 0, 8).clearBit(63).longValueExact());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    String skeleton() {
        if (!hasText()) {
            return Long.toString(given);
        }
        int start = text.startsWith("0x") || text.startsWith("0X") ? 2 : 0;
        int point = text.lastIndexOf('.');
        int end = point >= 0 && text.substring(point + 1).matches("0+") ? point : text.length();
        StringBuilder kept = new StringBuilder();
        for (int index = start; index < end; index++) {
            char capital = Character.toUpperCase(text.charAt(index));
            char seen = switch (capital) {
                case 'O' -> '0';
                case 'I', 'L' -> '1';
                default -> capital;
            };
            if (Character.isLetterOrDigit(seen) && (seen != '0' || !kept.isEmpty())) {
                kept.append(seen);
            }
        }
        return kept.toString();
    }
}
