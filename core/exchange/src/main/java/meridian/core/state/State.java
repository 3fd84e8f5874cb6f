package meridian.core.state;

import meridian.core.store.Store;
import meridian.protocol.version.ClusterVersions;
import meridian.protocol.version.KnownVersions;

/** Everything that can affect the future. */
public final class State {
    public final Store store = new Store();
    public final PassingState passing = new PassingState();
    public final LooseEnds looseEnds = new LooseEnds();
    public final Version version;
    public final RejectedRecords rejectedRecords;
    public final Venue venue = new Venue(store);
    public final Nodes nodes = store.add(new Nodes(store));
    public final Fences fences = store.add(new Fences(store));
    public final Timelines timelines = store.add(new Timelines(store));
    public final Storage storage = store.add(new Storage(store));
    public final DiskReports diskReports = store.add(new DiskReports(store, storage));
    public final Assets assets = store.add(new Assets(store));
    public final Transfers transfers = store.add(new Transfers(store));
    public final SimilarTransfers similarTransfers = store.add(new SimilarTransfers(store));
    public final Debts debts = store.add(new Debts(this));
    public final Pricing pricing = store.add(new Pricing(store));
    public final Instruments instruments = store.add(new Instruments(store, assets, pricing));
    public final FeedPrices feedPrices = store.add(new FeedPrices(store, instruments));
    public final RiskWatch riskWatch = store.add(new RiskWatch(store, venue));
    public final Drift drift = new Drift(venue, instruments);
    public final Accounts accounts = store.add(new Accounts(store));
    public final MarginChoices choices = store.add(new MarginChoices(store, this));
    public final FeeTiers feeTiers = store.add(new FeeTiers(store));
    public final BorneLosses losses = store.add(new BorneLosses(this));
    public final Backstops backstops = store.add(new Backstops(store));
    public final SubAccounts subAccounts = store.add(new SubAccounts(store, passing));
    public final Sessions sessions = store.add(new Sessions(store));
    public final Logins logins = store.add(new Logins(store));
    public final ClearingSessions clearingSessions = store.add(new ClearingSessions(store));
    public final FixOrigins fixOrigins = store.add(new FixOrigins(store, passing));
    public final FixReceipts fixReceipts = store.add(new FixReceipts(store, passing));
    public final RecoveryNotices recoveryNotices = store.add(new RecoveryNotices(this));
    public final Listeners listeners = new Listeners(accounts, sessions, logins);
    public final StreamEnds responseEnds = store.add(StreamEnds.named("responseEnds", store, timelines));
    public final RequestEnds requestEnds = store.add(new RequestEnds(this));
    public final StreamEnds feedEnds = store.add(StreamEnds.named("feedEnds", store, timelines));
    public final ChangedAccounts changed = new ChangedAccounts();
    public final TouchedAccounts touched = new TouchedAccounts();
    final HoldingIndex holdings = new HoldingIndex(store, accounts);
    public final Balances balances = store.add(new Balances(store, accounts, holdings, assets, changed, touched));
    public final Positions positions = store.add(new Positions(store, accounts, holdings, choices, instruments));
    final Levels levels = store.add(new Levels(store));
    final OrderAttributes orderAttributes = new OrderAttributes();
    public final StopQueues stopQueues = store.add(new StopQueues(store, looseEnds));
    // Each OrderAttribute comes here, before the orders.
    public final AttachedOrders attached = store.add(new AttachedOrders(this));
    public final Stops stops = store.add(new Stops(this));
    public final Pairs pairs = store.add(new Pairs(store, orderAttributes));
    public final Expiries expiries = store.add(new Expiries(this));
    public final ReleasedStops releasedStops = store.add(new ReleasedStops(this));
    public final Orders orders = store.add(new Orders(this));
    public final Tags tags = store.add(new Tags(this));
    public final TagLimits tagLimits = store.add(new TagLimits(store));
    public final TagHorizons tagHorizons = store.add(new TagHorizons(this));
    public final TagMemory tagMemory = new TagMemory(this);
    public final Nonces nonces = store.add(new Nonces(this));
    final NonceHorizons nonceHorizons = store.add(new NonceHorizons(store));
    public final Auctions auctions = store.add(new Auctions(this));
    public final Timers timers = store.add(new Timers(this));
    public final Protections protections = store.add(new Protections(store, passing));
    public final SafeguardRows safeguardRows = store.add(new SafeguardRows(this));
    public final CancelJobs cancelJobs = store.add(new CancelJobs(store));
    public final RollCallQueue rollCallQueue = store.add(new RollCallQueue(store));
    public final SparedAccounts spared = store.add(new SparedAccounts(this));
    public final DeleveragingLines deleveragingLines = store.add(new DeleveragingLines(store, passing));
    public final CancelQuotas cancelQuotas = store.add(new CancelQuotas(store));
    public final SweepQuotas sweepQuotas = store.add(new SweepQuotas(store, venue));
    public final FollowUpTurns followUpTurns = store.add(new FollowUpTurns(store, passing));
    public final Footprint footprint = store.add(new Footprint(this));
    public final DistrustedBooks distrusted = new DistrustedBooks(this);
    public final Books books = new Books(this);
    public final OpenOrders openOrders = new OpenOrders(store, accounts, instruments, orders);

    public final Prefetch prefetch = new Prefetch(this);

    /** Accounts and positions looked at to work out a margin or the cover. It is a measure of work, and no part of the state. */
    public long visits;

    public State() {
        this(KnownVersions.ALL);
    }

    public State(ClusterVersions known) {
        version = store.add(new Version(store, known, passing));
        instruments.followStatuses(book -> {
            auctions.onNewStatus(book);
            stops.onNewStatus(book);
            stopQueues.lookAt(book);
        });
        passing.add(instruments, Instruments.LAST_TRADE, Instruments.CLEARED_ACCOUNTS, Instruments.TOO_FEW_FEEDS);
        version.follow(() -> instruments.onVersion(version.active()));
        version.follow(() -> footprint.onVersion(version.active()));
        rejectedRecords = store.add(new RejectedRecords(store));
    }
}
