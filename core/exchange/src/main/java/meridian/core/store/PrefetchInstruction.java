package meridian.core.store;

import java.lang.invoke.MethodHandle;
import java.util.HexFormat;

/**
 * The processor's own way to fetch cache lines, which Java does not offer. A load keeps its place in the processor until its line has
 * come and a prefetch does not, so about twice as many lines can be under way (journal/631). It changes nothing, and cannot fault.
 */
final class PrefetchInstruction {
    /** A function of a list's address and its length, which is not 0. It is too short to be worth a C compiler in the build. */
    private static final String X86_64 = "f30f1efa" // endbr64
            + "488b07" // next: mov rax, [rdi]
            + "0f1808" // prefetcht0 [rax]
            + "4883c708" // add rdi, 8
            + "48ffce" // dec rsi
            + "75f1" // jnz next
            + "c3"; // ret

    private static final MethodHandle FUNCTION =
            Slabs.FLAT && System.getProperty("os.arch").equals("amd64")
                    ? Kernel.load(HexFormat.of().parseHex(X86_64), 2)
                    : null;

    static final boolean IN_USE = FUNCTION != null;

    private PrefetchInstruction() {}

    /** @param list the address of so many addresses */
    static void issue(long list, long count) {
        try {
            if (count > 0) {
                FUNCTION.invokeExact(list, count);
            }
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
