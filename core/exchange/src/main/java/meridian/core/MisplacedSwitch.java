package meridian.core;

import meridian.core.admin.RuleSwitch;
import meridian.core.wire.Input;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.ActivateDecoder;
import org.agrona.DirectBuffer;

/** Fault injection: carries out the next switch of rules one record early or late, as a faulty replica might. */
final class MisplacedSwitch {
    private final RuleSwitch ruleSwitch;
    private final Input nextInput;
    private final ActivateDecoder activate;
    private final int by;
    private Runnable pending;
    private int recordsToWait;
    private boolean spent;

    MisplacedSwitch(RuleSwitch ruleSwitch, Input nextInput, int by) {
        if (Math.abs(by) != 1) {
            throw new IllegalArgumentException("a switch can be misplaced by -1 or 1, not " + by);
        }
        this.ruleSwitch = ruleSwitch;
        this.nextInput = nextInput;
        this.activate = nextInput.bind(new ActivateDecoder()::wrap);
        this.by = by;
        ruleSwitch.setTiming(by > 0 ? plan -> schedule(plan, 1) : Runnable::run);
    }

    boolean needsForesight() {
        return by < 0 && !spent;
    }

    void foresee(RecordKind kind, int writerId, DirectBuffer payload, int offset, int length) {
        nextInput.load(kind, writerId, payload, offset, length);
        if (kind == RecordKind.REQUEST
                && nextInput.isWhole(ActivateDecoder.TEMPLATE_ID, ActivateDecoder.BLOCK_LENGTH)
                && ruleSwitch.check(activate) == null) {
            schedule(ruleSwitch.plan(activate), 0);
        }
    }

    void afterRecord() {
        if (pending != null && recordsToWait-- == 0) {
            pending.run();
            pending = null;
        }
    }

    private void schedule(Runnable plan, int records) {
        pending = plan;
        recordsToWait = records;
        spent = true;
        ruleSwitch.setTiming(Runnable::run);
    }
}
