package meridian.simulation;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.protocol.sbe.ActivateEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.SetWitnessEncoder;
import meridian.simulator.Host;
import meridian.simulator.Scheduler;
import meridian.simulator.SimulatedProcess;

/**
 * Faults and operators' actions, in any overlap. Only what the design does not claim to survive is left out: the loss
 * of two copies of the same data, and the same corruption in two nodes that then vouch for each other.
 */
final class Faults {
    private enum Kind {
        KILL,
        KILL_ROLE,
        WIPE,
        DAMAGE_FILE,
        OLD_DISK,
        PAUSE,
        ISOLATE,
        PARTITION,
        RESET_LINKS,
        SLOW_LINKS,
        SLOW_DISK,
        HIT_CLIENTS,
        RESTART_CLIENT,
        CHANGE_LEADER,
        SKEW_CLOCK,
        CORRUPT,
        SWITCH_RULES,
        CHANGE_WITNESS,
        DRAIN,
        GARBLE,
        TWIN,
        CLIENT_QUITS,
        FLOOD,
        REVOKE_ACCESS,
        LOGIN_OVERTAKES_REQUESTS
    }

    /** Even one of these may leave no majority, or is the client's own trouble, and so excuses a long wait. */
    private static final Set<Kind> SEVERE =
            EnumSet.of(Kind.KILL_ROLE, Kind.PARTITION, Kind.SLOW_LINKS, Kind.HIT_CLIENTS);

    /** These touch nothing but their victim. */
    private static final Set<Kind> LOCAL = EnumSet.of(
            Kind.KILL,
            Kind.WIPE,
            Kind.DAMAGE_FILE,
            Kind.PAUSE,
            Kind.ISOLATE,
            Kind.RESET_LINKS,
            Kind.SLOW_DISK,
            Kind.CORRUPT,
            Kind.GARBLE);

    private static final Runnable NOTHING = () -> {};

    private final Venue venue;
    private final Scheduler scheduler;
    private final boolean mild;
    private final List<Kind> kinds;
    private final Set<String> usedUp = new HashSet<>();
    private int underWay;

    /** Each run has only some of the kinds, so that those meet each other often. */
    Faults(Venue venue, boolean mild) {
        this.venue = venue;
        this.mild = mild;
        scheduler = venue.scheduler;
        List<Kind> allowed = Stream.of(Kind.values())
                .filter(kind -> !mild || !SEVERE.contains(kind))
                .toList();
        Kind certain = scheduler.oneOf(allowed);
        kinds = allowed.stream()
                .filter(kind -> kind == certain || scheduler.oneIn(2))
                .toList();
    }

    boolean areOver() {
        return underWay == 0;
    }

    /** Returns whether it harms one replica and nothing else. */
    boolean injectOne() {
        Kind kind = scheduler.oneOf(kinds);
        Machine victim = chooseVictim(kind);
        if (!victim.process().isAlive()) {
            return false;
        }
        String name = victim.config().name();
        String label = kind.name().toLowerCase(Locale.ROOT);
        long durationNanos = scheduler.oneIn(4)
                ? scheduler.nanosBetweenMicros(1_000, 300_000)
                : scheduler.nanosBetweenMicros(300_000, 4_000_000);
        venue.trace.note(name, label, "for " + NANOSECONDS.toMillis(durationNanos) + " ms");
        Runnable undo = inject(kind, victim);
        underWay++;
        scheduler.after(durationNanos, () -> {
            venue.trace.note(name, "end", "of " + label);
            undo.run();
            underWay--;
        });
        return LOCAL.contains(kind) && victim.config().isReplica();
    }

    private Machine chooseVictim(Kind kind) {
        return scheduler.oneOf(venue.machines(
                switch (kind) {
                    case SKEW_CLOCK -> machine -> machine.is(NodeRole.SEQUENCER);
                    case CHANGE_WITNESS -> machine -> machine.is(NodeRole.MATCHING);
                    case DRAIN, CLIENT_QUITS -> machine -> machine.is(NodeRole.ORDERS);
                    case CORRUPT ->
                        machine -> machine.is(NodeRole.SEQUENCER)
                                || machine.config().isReplica();
                    case GARBLE ->
                        machine -> machine.config().isReplica()
                                && !machine.config().servedRoles().isEmpty();
                    case TWIN -> machine -> machine.config().isFrontEnd() || machine.is(NodeRole.GATEWAY);
                    default ->
                        venue.log.leaderId() != 0 && scheduler.oneIn(6)
                                ? machine -> machine.config().id() == venue.log.leaderId()
                                : machine -> true;
                }));
    }

    /** Returns what undoes it. */
    private Runnable inject(Kind kind, Machine victim) {
        SimulatedProcess process = victim.process();
        return switch (kind) {
            case KILL -> kill(victim);
            case KILL_ROLE ->
                killAll(scheduler.oneOf(List.copyOf(victim.config().roles())));
            case WIPE, DAMAGE_FILE -> killAndSpoilDisk(victim, kind == Kind.WIPE);
            case OLD_DISK -> laterRestoreBackup(victim);
            case PAUSE -> process.pause();
            case ISOLATE -> victim.host().isolate();
            case PARTITION -> partition(victim.host());
            case RESET_LINKS -> needsNoUndoing(() -> process.resetLinks(() -> scheduler.oneIn(2)));
            case SLOW_LINKS -> slowLinks(victim.host());
            case SLOW_DISK -> {
                process.slowDisk(scheduler.nanosBetweenMicros(10_000, 1_000_000));
                yield () -> process.slowDisk(0);
            }
            case HIT_CLIENTS -> hitClients(venue.clients.process());
            case RESTART_CLIENT -> needsNoUndoing(venue.clients::restartOne);
            case CLIENT_QUITS -> {
                venue.clients.quitOne();
                yield scheduler.oneIn(2) ? kill(victim) : NOTHING; // Perhaps nobody is left to log it out.
            }
            case REVOKE_ACCESS -> needsNoUndoing(venue.clients::revokeOne);
            case LOGIN_OVERTAKES_REQUESTS -> needsNoUndoing(venue.clients::overtakeOwnRequests);
            case FLOOD -> flood();
            case GARBLE ->
                venue.garble(victim.config()
                        .serviceAddress(scheduler.oneOf(victim.config().servedRoles())));
            case TWIN ->
                isFirst("twin of " + victim.config().name())
                        ? venue.startTwinOf(victim).process()::kill
                        : NOTHING;
            case CHANGE_LEADER -> needsNoUndoing(venue.log::depose);
            case SKEW_CLOCK -> {
                process.skewClock(isFirst("skew") ? HOURS.toNanos(scheduler.oneIn(2) ? 1 : -1) : 0);
                yield () -> process.skewClock(0);
            }
            case CORRUPT -> needsNoUndoing(() -> corrupt(victim));
            case SWITCH_RULES -> needsNoUndoing(() -> switchRules(victim));
            case CHANGE_WITNESS ->
                needsNoUndoing(() -> changeWitness(victim.config().id()));
            case DRAIN -> {
                victim.admin().begin("drain", Map.of("seconds", "0.2"));
                yield () -> victim.admin().begin("drain", Map.of("on", "false"));
            }
        };
    }

    /** A venue that works takes a whole flood within a second, so only an outage makes a front end shed. */
    private Runnable flood() {
        venue.clients.flood();
        if (mild || scheduler.oneIn(2)) {
            return NOTHING;
        }
        return undoAll(venue
                .machines(machine ->
                        machine.is(NodeRole.SEQUENCER) && machine.process().isAlive())
                .stream()
                .map(machine -> machine.process().pause()));
    }

    private Runnable kill(Machine victim) {
        victim.process().resetLinks(() -> scheduler.oneIn(3));
        victim.process().kill();
        return victim::start;
    }

    private Runnable killAll(NodeRole role) {
        return undoAll(
                venue.machines(machine -> machine.is(role) && machine.process().isAlive()).stream()
                        .map(this::kill));
    }

    private Runnable killAndSpoilDisk(Machine victim, boolean wipe) {
        Runnable restart = kill(victim);
        NodeConfig config = victim.config();
        if (!mayLoseData(victim)) {
            return restart;
        }
        venue.trace.note(config.name(), "disk", wipe ? "wiped" : Disks.damage(config.directory(), scheduler));
        if (wipe) {
            victim.wipe();
        }
        return restart;
    }

    private Runnable laterRestoreBackup(Machine victim) {
        Runnable restore = Disks.backUp(victim.config().directory());
        return () -> {
            if (victim.process().isAlive() && mayLoseData(victim)) {
                kill(victim);
                victim.wipe();
                restore.run();
                victim.start();
            }
        };
    }

    private boolean mayLoseData(Machine victim) {
        boolean keepsIrreplaceableData = victim.is(NodeRole.SEQUENCER) || victim.is(NodeRole.SNAPSHOTTER);
        return !keepsIrreplaceableData || isFirst("harm to a " + victim.config().roles());
    }

    /** From some of the others, and perhaps in one direction only. */
    private Runnable partition(Host victim) {
        int ways = scheduler.between(1, 3);
        boolean outward = ways != 1;
        boolean inward = ways != 2;
        return undoAll(venue.machines(machine -> scheduler.oneIn(2)).stream()
                .map(Machine::host)
                .map(other -> undoAll(Stream.of(
                        outward ? victim.cutWayTo(other) : NOTHING, inward ? other.cutWayTo(victim) : NOTHING))));
    }

    private Runnable slowLinks(Host host) {
        venue.delay(host, scheduler.nanosBetweenMicros(10_000, 1_500_000));
        return () -> venue.delay(host, 0);
    }

    private Runnable hitClients(SimulatedProcess clients) {
        return switch (scheduler.between(1, 4)) {
            case 1 -> clients.pause();
            case 2 -> partition(clients.host());
            case 3 -> slowLinks(clients.host());
            default -> needsNoUndoing(() -> clients.resetLinks(() -> true));
        };
    }

    /** A replica that goes wrong twice at one number blames its binary and halts, so each goes wrong once. */
    private void corrupt(Machine victim) {
        if (victim.is(NodeRole.SEQUENCER)) {
            if (mayLoseData(victim)) {
                victim.corrupt("corrupt", Map.of());
            }
        } else if (!victim.wasCorrupted()) {
            switch (scheduler.between(victim.is(NodeRole.GATEWAY) ? 0 : 1, 3)) {
                case 0 -> victim.corrupt("corrupt", Map.of("what", "output", "session", "2"));
                case 1 -> victim.corrupt("corrupt", Map.of("seed", Long.toString(scheduler.upTo(1_000_000))));
                default -> victim.corrupt("misread", Map.of());
            }
        }
    }

    private void switchRules(Machine victim) {
        if (victim.config().isReplica() && !victim.wasCorrupted() && scheduler.oneIn(2) && isFirst("offset")) {
            victim.corrupt("switch_offset", Map.of("by", scheduler.oneIn(2) ? "1" : "-1"));
        }
        int rules = scheduler.between(1, 2);
        venue.clients.operate(Messages.of(new ActivateEncoder(), activate -> activate.rules((short) rules)));
    }

    /** One leaves only while there are four, so three always remain. */
    private void changeWitness(int nodeId) {
        boolean leaves = venue.oracle.control().witnesses().length == 4 && isFirst("retirement");
        int lastId = venue.cluster.nodes(NodeRole.MATCHING).stream()
                .mapToInt(NodeConfig::id)
                .max()
                .orElseThrow();
        venue.clients.operate(Messages.of(
                new SetWitnessEncoder(),
                change -> change.nodeId((short) (leaves ? nodeId : lastId))
                        .witness(leaves ? Flag.No : Flag.Yes)
                        .expectedCount((short) 0)));
    }

    private boolean isFirst(String fault) {
        return usedUp.add(fault);
    }

    private static Runnable needsNoUndoing(Runnable fault) {
        fault.run();
        return NOTHING;
    }

    private static Runnable undoAll(Stream<Runnable> undoings) {
        List<Runnable> made = undoings.toList();
        return () -> made.forEach(Runnable::run);
    }
}
