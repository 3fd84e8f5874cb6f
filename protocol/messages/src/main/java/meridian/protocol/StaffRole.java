package meridian.protocol;

import java.util.EnumSet;
import java.util.Set;

/** What an Operator session may be limited to. One with no role is an administrator. docs/staff.md lists each role's requests. */
public enum StaffRole {
    CUSTODY(1),
    MARKETS(2),
    MEMBERS(4),
    SUPERVISION(8),
    PLATFORM(16);

    /** Its number in a field of roles. */
    public final int bit;

    StaffRole(int bit) {
        this.bit = bit;
    }

    public static int bits(Set<StaffRole> roles) {
        return roles.stream().mapToInt(role -> role.bit).sum();
    }

    public static Set<StaffRole> setOf(int bits) {
        Set<StaffRole> roles = EnumSet.allOf(StaffRole.class);
        roles.removeIf(role -> (bits & role.bit) == 0);
        return roles;
    }
}
