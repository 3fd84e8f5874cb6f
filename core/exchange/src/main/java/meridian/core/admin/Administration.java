package meridian.core.admin;

import meridian.core.state.State;
import meridian.core.trading.Margin;
import meridian.core.trading.PoolSwitch;
import meridian.core.trading.Trading;
import meridian.core.wire.Output;

/** The ways into the rules for operators and nodes. */
public record Administration(
        Markets markets,
        Holds holds,
        Amendments amendments,
        Members members,
        AccountTerms accountTerms,
        ClearingFirms firms,
        Treasury treasury,
        Corrections corrections,
        BackstopTerms backstop,
        Control control,
        RuleSwitch ruleSwitch,
        VersionSwitch versionSwitch) {
    public static Administration of(State state, Margin margin, Trading trading, Output output) {
        ClearingFirms firms = new ClearingFirms(state, output.clearing());
        Members members =
                new Members(state, firms, trading.massCancels(), trading.accountUpdates(), output.responses());
        Markets markets = new Markets(state, output.feed());
        return new Administration(
                markets,
                new Holds(state, markets, output.feed()),
                new Amendments(state, markets, output),
                members,
                new AccountTerms(state, members.blocks),
                firms,
                new Treasury(state, margin, trading.cover(), trading.accountUpdates(), output.responses().breach),
                new Corrections(state, margin, trading, output.responses().breach),
                new BackstopTerms(state, margin, trading.cover(), trading.accountUpdates(), output.responses().breach),
                new Control(state, members),
                new RuleSwitch(state, trading.cancels(), output.feed()),
                new VersionSwitch(state, new PoolSwitch(state, margin)));
    }
}
