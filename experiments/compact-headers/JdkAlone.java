import java.util.Base64;

/** The last line of {@code Passwords.of}, with nothing of ours. */
public final class JdkAlone {
    public static void main(String[] arguments) {
        String right = password();
        for (int call = 0; call < 500_000; call++) {
            String made = password();
            if (!made.equals(right)) {
                System.out.printf("call %d gave %s for %s%n", call, made.replace("\0", "\\0"), right);
                System.exit(1);
            }
        }
        System.out.println("all right");
    }

    private static String password() {
        byte[] bits = {1, 2, 3, 4, 5, 6, 7, 8};
        return Base64.getUrlEncoder().encodeToString(bits).substring(0, 10);
    }
}
