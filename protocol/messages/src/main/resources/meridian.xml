<?xml version="1.0" encoding="UTF-8"?>
<!-- What each message means is in docs/rules.md. Fields may be appended, never moved or retyped. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe"
                   package="meridian.protocol.sbe" id="7" version="7" byteOrder="littleEndian">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <type name="Symbol" primitiveType="char" length="16" characterEncoding="US-ASCII"/>
    <type name="OperatorName" primitiveType="char" length="64" characterEncoding="US-ASCII"/>
    <type name="CompId" primitiveType="char" length="64" characterEncoding="US-ASCII"/>
    <type name="ActionText" primitiveType="char" length="512" characterEncoding="US-ASCII"/>
    <type name="ReferenceText" primitiveType="char" length="128" characterEncoding="US-ASCII"/>
    <type name="Password" primitiveType="char" length="10" characterEncoding="US-ASCII"/>
    <type name="OrderTag" primitiveType="char" length="36" characterEncoding="US-ASCII"/>
    <type name="CredentialBytes" primitiveType="uint8" length="48" description="A 16-byte salt, then SHA-256 of salt and password"/>
    <type name="BookSet" primitiveType="uint8" length="128" description="Instrument n is bit n % 8 of byte n / 8"/>
    <type name="NodeIds" primitiveType="int16" length="5" description="0 marks an unused place"/>
    <type name="FeedIds" primitiveType="int32" length="7" description="Sessions of price feeds; 0 marks an unused place"/>
    <type name="AccountIds" primitiveType="int32" length="32" description="0 marks an unused place"/>
    <type name="BestLevels" primitiveType="int64" length="20" description="Best first; 0 marks an unused place"/>
    <type name="QuoteEntries" primitiveType="int64" length="40" description="A price and then a quantity for each entry"/>
    <type name="QuoteResults" primitiveType="int64" length="20" description="For each entry, an order reference or the negative of a RejectReason"/>
    <enum name="Flag" encodingType="uint8">
      <validValue name="No">0</validValue>
      <validValue name="Yes">1</validValue>
    </enum>
    <enum name="Side" encodingType="uint8">
      <validValue name="Buy">1</validValue>
      <validValue name="Sell">2</validValue>
    </enum>
    <enum name="OrderType" encodingType="uint8">
      <validValue name="Limit">1</validValue>
      <validValue name="Market">2</validValue>
    </enum>
    <enum name="TimeInForce" encodingType="uint8">
      <validValue name="GoodTillCancel">1</validValue>
      <validValue name="ImmediateOrCancel">2</validValue>
      <validValue name="FillOrKill">3</validValue>
      <validValue name="PostOnly">4</validValue>
    </enum>
    <enum name="SelfTradeRule" encodingType="uint8">
      <validValue name="CancelResting">0</validValue>
      <validValue name="CancelIncoming">1</validValue>
      <validValue name="CancelBoth">2</validValue>
    </enum>
    <enum name="Liquidity" encodingType="uint8">
      <validValue name="Maker">1</validValue>
      <validValue name="Taker">2</validValue>
      <validValue name="Liquidation">3</validValue>
      <validValue name="Deleveraging">4</validValue>
      <validValue name="Settlement">5</validValue>
      <validValue name="Takeover" sinceVersion="6">6</validValue>
      <validValue name="Bust" sinceVersion="6">7</validValue>
    </enum>
    <enum name="InstrumentKind" encodingType="uint8">
      <validValue name="Spot">1</validValue>
      <validValue name="Perpetual">2</validValue>
    </enum>
    <enum name="InstrumentStatus" encodingType="uint8">
      <validValue name="Open">1</validValue>
      <validValue name="CancelOnly">2</validValue>
      <validValue name="Halted">3</validValue>
      <validValue name="Delisted">4</validValue>
      <validValue name="Auction" sinceVersion="4">5</validValue>
      <validValue name="Uncrossing" sinceVersion="4">6</validValue>
    </enum>
    <enum name="SessionKind" encodingType="uint8">
      <validValue name="Trader">1</validValue>
      <validValue name="Operator">2</validValue>
      <validValue name="PriceFeed">3</validValue>
      <validValue name="Clearing">4</validValue>
    </enum>
    <enum name="CancelReason" encodingType="uint8">
      <validValue name="Requested">1</validValue>
      <validValue name="MassCancel">2</validValue>
      <validValue name="Disconnected">3</validValue>
      <validValue name="Unfilled">4</validValue>
      <validValue name="SelfTrade">5</validValue>
      <validValue name="MatchLimit">6</validValue>
      <validValue name="ReduceOnly">7</validValue>
      <validValue name="AccountBlocked">8</validValue>
      <validValue name="Liquidation">9</validValue>
      <validValue name="Deleveraging">10</validValue>
      <validValue name="Delisted">11</validValue>
      <validValue name="RulesChanged">12</validValue>
      <validValue name="MarkMoved">13</validValue>
      <validValue name="SessionDisabled">14</validValue>
      <validValue name="DisksFull">16</validValue>
      <validValue name="PairedOrder" sinceVersion="4">17</validValue>
      <validValue name="TriggerRefused" sinceVersion="4">18</validValue>
      <validValue name="Protection" sinceVersion="4">20</validValue>
      <validValue name="TimerExpired" sinceVersion="4">21</validValue>
      <validValue name="Expired" sinceVersion="4">22</validValue>
      <validValue name="VenueRestarted" sinceVersion="5">23</validValue>
      <validValue name="PositionClosed" sinceVersion="6">24</validValue>
      <validValue name="ParentEnded" sinceVersion="6">25</validValue>
    </enum>
    <enum name="RejectReason" encodingType="uint8">
      <validValue name="UnknownRequest">1</validValue>
      <validValue name="Malformed">2</validValue>
      <validValue name="NotPermitted">3</validValue>
      <validValue name="FeatureNotActive">4</validValue>
      <validValue name="InvalidField">5</validValue>
      <validValue name="DeadlinePassed">6</validValue>
      <validValue name="RateLimit">7</validValue>
      <validValue name="AccountBlocked">8</validValue>
      <validValue name="UnknownInstrument">9</validValue>
      <validValue name="InstrumentNotOpen">10</validValue>
      <validValue name="InvalidPrice">11</validValue>
      <validValue name="InvalidQuantity">12</validValue>
      <validValue name="NotionalTooSmall">13</validValue>
      <validValue name="NotionalTooLarge">14</validValue>
      <validValue name="OutsidePriceBand">15</validValue>
      <validValue name="TooManyOpenOrders">16</validValue>
      <validValue name="InsufficientFunds">17</validValue>
      <validValue name="InsufficientMargin">18</validValue>
      <validValue name="PositionLimit">19</validValue>
      <validValue name="WouldNotReduce">20</validValue>
      <validValue name="StaleIndex">21</validValue>
      <validValue name="WouldTake">22</validValue>
      <validValue name="WouldNotFill">23</validValue>
      <validValue name="UnknownOrder">24</validValue>
      <validValue name="InvalidDisplayQuantity">25</validValue>
      <validValue name="TooManyIcebergs">26</validValue>
      <validValue name="UnknownAsset">27</validValue>
      <validValue name="UnknownAccount">28</validValue>
      <validValue name="UnknownSession">29</validValue>
      <validValue name="AlreadyExists">30</validValue>
      <validValue name="SupplyLimit">31</validValue>
      <validValue name="ReplicaLacksRules">32</validValue>
      <validValue name="OpenInterestLimit">33</validValue>
      <validValue name="SuspectIndex">34</validValue>
      <validValue name="DuplicateReference">35</validValue>
      <validValue name="DuplicateSymbol">36</validValue>
      <validValue name="SessionDisabled">37</validValue>
      <validValue name="LoginEnded">38</validValue>
      <validValue name="VenueFull">39</validValue>
      <validValue name="VenueShortfall">40</validValue>
      <validValue name="CancelUnfinished">41</validValue>
      <validValue name="Overloaded">42</validValue>
      <validValue name="DisksLow">45</validValue>
      <validValue name="DisksFull">46</validValue>
      <validValue name="TooManySessions">48</validValue>
      <validValue name="NoPriceQuorum">51</validValue>
      <validValue name="NoRiskReplica">52</validValue>
      <validValue name="TooFewFeeds">53</validValue>
      <validValue name="UndeclaredFeed">54</validValue>
      <validValue name="QuorumAlive">55</validValue>
      <validValue name="ReferenceConflict">56</validValue>
      <validValue name="ReferenceContentsUnknown">57</validValue>
      <validValue name="SimilarReference">58</validValue>
      <validValue name="WithdrawalsFrozen">59</validValue>
      <validValue name="NodeLacksVersion">61</validValue>
      <validValue name="VersionOutOfReach">62</validValue>
      <validValue name="VersionInUse">63</validValue>
      <validValue name="RejectedByOperator">70</validValue>
      <validValue name="InvalidTriggerPrice" sinceVersion="4">71</validValue>
      <validValue name="WouldTrigger" sinceVersion="4">72</validValue>
      <validValue name="TooManyStops" sinceVersion="4">73</validValue>
      <validValue name="OrderTriggered" sinceVersion="4">74</validValue>
      <validValue name="DuplicateTag" sinceVersion="4">75</validValue>
      <validValue name="StaleAmendment" sinceVersion="4">76</validValue>
      <validValue name="MarginStepTooLarge" sinceVersion="4">78</validValue>
      <validValue name="CrossedQuote" sinceVersion="4">79</validValue>
      <validValue name="ProtectionTripped" sinceVersion="4">80</validValue>
      <validValue name="InvalidExpiry" sinceVersion="4">81</validValue>
      <validValue name="NotInAuction" sinceVersion="4">82</validValue>
      <validValue name="BookCrossed" sinceVersion="4">83</validValue>
      <validValue name="Replayed" sinceVersion="4">84</validValue>
      <validValue name="TooManySubAccounts" sinceVersion="4">100</validValue>
      <validValue name="VenueRestarted" sinceVersion="5">101</validValue>
      <validValue name="TagForgotten" sinceVersion="6">102</validValue>
      <validValue name="InvalidLeverage" sinceVersion="6">103</validValue>
      <validValue name="PositionOpen" sinceVersion="6">104</validValue>
      <validValue name="TooManyFirms" sinceVersion="6">105</validValue>
      <validValue name="UnknownTransfer" sinceVersion="6">106</validValue>
      <validValue name="OrdersOpen" sinceVersion="6">107</validValue>
      <validValue name="AccessUnconfirmed" sinceVersion="6">120</validValue>
      <validValue name="ClocksInDoubt" sinceVersion="6">121</validValue>
      <validValue name="AlreadyRefused" sinceVersion="7">130</validValue>
      <validValue name="LossUnpaid" sinceVersion="7">131</validValue>
      <validValue name="FormulaAsReference" sinceVersion="7">132</validValue>
      <validValue name="MarkNeeded" sinceVersion="7">133</validValue>
    </enum>
    <enum name="LogonBar" encodingType="uint8" sinceVersion="5">
      <validValue name="None" sinceVersion="5">0</validValue>
      <validValue name="AccessEnded" sinceVersion="5">1</validValue>
      <validValue name="Superseded" sinceVersion="5">2</validValue>
      <validValue name="HistoryLost" sinceVersion="5">3</validValue>
      <validValue name="Overtaken" sinceVersion="5">4</validValue>
      <validValue name="LossUnconfirmed" sinceVersion="5">5</validValue>
    </enum>
    <enum name="TimelineCause" encodingType="uint8">
      <validValue name="Founded">1</validValue>
      <validValue name="ColdStart">2</validValue>
      <validValue name="RecordsGivenUp">3</validValue>
      <validValue name="Migrated">4</validValue>
      <validValue name="Restored">5</validValue>
      <validValue name="Promoted" sinceVersion="4">6</validValue>
    </enum>
    <enum name="DiskLevel" encodingType="uint8">
      <validValue name="Ample">0</validValue>
      <validValue name="Low">1</validValue>
      <validValue name="Full">2</validValue>
    </enum>
    <enum name="TransferKind" encodingType="uint8">
      <validValue name="Unknown">0</validValue>
      <validValue name="Deposit">1</validValue>
      <validValue name="Withdrawal">2</validValue>
      <validValue name="FundInsurance">3</validValue>
      <validValue name="Reversal" sinceVersion="6">4</validValue>
      <validValue name="Bust" sinceVersion="6">5</validValue>
    </enum>
    <enum name="ChangeCause" encodingType="uint8">
      <validValue name="Statement">1</validValue>
      <validValue name="Deposit">2</validValue>
      <validValue name="Withdrawal">3</validValue>
      <validValue name="LiquidationPenalty">4</validValue>
      <validValue name="InsurancePayment">5</validValue>
      <validValue name="Liquidation">6</validValue>
      <validValue name="Deleveraging">7</validValue>
      <validValue name="Settlement">8</validValue>
      <validValue name="SubAccountTransfer" sinceVersion="4">9</validValue>
      <validValue name="Takeover" sinceVersion="6">10</validValue>
      <validValue name="FundCap" sinceVersion="6">11</validValue>
      <validValue name="DepositReversal" sinceVersion="6">12</validValue>
      <validValue name="ReversalLoss" sinceVersion="6">13</validValue>
      <validValue name="Bust" sinceVersion="6">14</validValue>
    </enum>
    <enum name="BookView" encodingType="uint8">
      <validValue name="Orders">1</validValue>
      <validValue name="Levels">2</validValue>
      <validValue name="Conflated">3</validValue>
    </enum>
    <enum name="RefusalReason" encodingType="uint8">
      <validValue name="NotPermitted">1</validValue>
      <validValue name="UnknownAccount">2</validValue>
      <validValue name="UnknownInstrument">3</validValue>
      <validValue name="InvalidField">4</validValue>
      <validValue name="AlreadySubscribed">5</validValue>
      <validValue name="NoLongerRetained">6</validValue>
      <validValue name="Behind">7</validValue>
      <validValue name="HistoryLost">8</validValue>
      <validValue name="UnknownQuery">9</validValue>
      <validValue name="UnknownOrder" sinceVersion="4">10</validValue>
      <validValue name="UsedByAnother" sinceVersion="6">11</validValue>
    </enum>
    <enum name="OrderStatus" encodingType="uint8">
      <validValue name="Resting">1</validValue>
      <validValue name="Waiting">2</validValue>
      <validValue name="Filled">3</validValue>
      <validValue name="Cancelled">4</validValue>
    </enum>
    <enum name="FixRequestKind" encodingType="uint8">
      <validValue name="None">0</validValue>
      <validValue name="NewOrder">1</validValue>
      <validValue name="Cancel">2</validValue>
      <validValue name="Replace">3</validValue>
      <validValue name="MassCancel">4</validValue>
      <validValue name="Status">5</validValue>
      <validValue name="Leverage" sinceVersion="6">6</validValue>
    </enum>
    <enum name="FixExecType" encodingType="uint8">
      <validValue name="Accepted">1</validValue>
      <validValue name="Filled">2</validValue>
      <validValue name="Cancelled">3</validValue>
      <validValue name="Replaced">4</validValue>
      <validValue name="Triggered">5</validValue>
      <validValue name="Refused">6</validValue>
      <validValue name="Status">7</validValue>
      <validValue name="MassCancelled">8</validValue>
      <validValue name="Undecided" sinceVersion="7">9</validValue>
    </enum>
    <enum name="MarginMode" encodingType="uint8">
      <validValue name="Unchanged">0</validValue>
      <validValue name="Cross">1</validValue>
      <validValue name="Isolated">2</validValue>
    </enum>
    <enum name="TriggerKind" encodingType="uint8">
      <validValue name="None">0</validValue>
      <validValue name="Stop">1</validValue>
      <validValue name="TakeProfit">2</validValue>
      <validValue name="Either" sinceVersion="6">3</validValue>
      <validValue name="Trailing" sinceVersion="6">4</validValue>
    </enum>
    <enum name="Attachment" encodingType="uint8">
      <validValue name="None">0</validValue>
      <validValue name="Position">1</validValue>
      <validValue name="Order">2</validValue>
    </enum>
    <enum name="TriggerSource" encodingType="uint8">
      <validValue name="Mark">0</validValue>
      <validValue name="LastTrade">1</validValue>
    </enum>
  </types>

  <!-- Requests from traders. Every request starts with its client order ID. -->
  <sbe:message name="NewOrder" id="1">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="deadline" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int16"/>
    <field name="side" id="4" type="Side"/>
    <field name="orderType" id="5" type="OrderType"/>
    <field name="timeInForce" id="6" type="TimeInForce"/>
    <field name="selfTradeRule" id="7" type="SelfTradeRule"/>
    <field name="reduceOnly" id="8" type="Flag"/>
    <field name="price" id="9" type="int64"/>
    <field name="quantity" id="10" type="int64"/>
    <field name="displayQuantity" id="11" type="int64" sinceVersion="2"/>
  </sbe:message>
  <sbe:message name="CancelOrder" id="2">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="orderRef" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="ReplaceOrder" id="3">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="deadline" id="2" type="int64"/>
    <field name="orderRef" id="3" type="int64"/>
    <field name="price" id="4" type="int64"/>
    <field name="quantity" id="5" type="int64"/>
  </sbe:message>
  <sbe:message name="MassCancel" id="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int16"/>
    <field name="wholeAccount" id="3" type="Flag" sinceVersion="4"/>
  </sbe:message>
  <!-- An order with terms that most orders lack. It begins as a NewOrder does. -->
  <sbe:message name="ExtendedOrder" id="6" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="deadline" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int16"/>
    <field name="side" id="4" type="Side"/>
    <field name="orderType" id="5" type="OrderType"/>
    <field name="timeInForce" id="6" type="TimeInForce"/>
    <field name="selfTradeRule" id="7" type="SelfTradeRule"/>
    <field name="reduceOnly" id="8" type="Flag"/>
    <field name="price" id="9" type="int64"/>
    <field name="quantity" id="10" type="int64"/>
    <field name="displayQuantity" id="11" type="int64"/>
    <field name="triggerKind" id="12" type="TriggerKind"/>
    <field name="triggerSource" id="13" type="TriggerSource"/>
    <field name="triggerPrice" id="14" type="int64"/>
    <field name="pairedWith" id="15" type="int64"/>
    <field name="expiresAt" id="16" type="int64"/>
    <field name="quoteAmount" id="17" type="int64"/>
    <field name="tag" id="18" type="OrderTag"/>
    <field name="attachTo" id="19" type="Attachment" sinceVersion="6"/>
    <field name="attachedStops" id="20" type="uint8" sinceVersion="6"/>
  </sbe:message>
  <!-- It begins as a ReplaceOrder does. -->
  <sbe:message name="ReplaceStop" id="7" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="deadline" id="2" type="int64"/>
    <field name="orderRef" id="3" type="int64"/>
    <field name="price" id="4" type="int64"/>
    <field name="quantity" id="5" type="int64"/>
    <field name="triggerPrice" id="6" type="int64"/>
  </sbe:message>
  <sbe:message name="CancelAccountOrder" id="8" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="orderRef" id="2" type="int64"/>
    <field name="sessionId" id="3" type="int32"/>
    <field name="tag" id="4" type="OrderTag"/>
    <field name="instrumentId" id="5" type="int16"/>
  </sbe:message>
  <!-- It begins as a ReplaceStop does. -->
  <sbe:message name="ReplaceAccountOrder" id="12" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="deadline" id="2" type="int64"/>
    <field name="orderRef" id="3" type="int64"/>
    <field name="price" id="4" type="int64"/>
    <field name="quantity" id="5" type="int64"/>
    <field name="triggerPrice" id="6" type="int64"/>
    <field name="sessionId" id="7" type="int32"/>
    <field name="tag" id="8" type="OrderTag"/>
    <field name="instrumentId" id="9" type="int16"/>
  </sbe:message>
  <!-- The bids come first. The block may end after the last entry that is used. -->
  <sbe:message name="MassQuote" id="9" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="deadline" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int16"/>
    <field name="bids" id="4" type="uint8"/>
    <field name="asks" id="5" type="uint8"/>
    <field name="entries" id="6" type="QuoteEntries"/>
  </sbe:message>
  <!-- Acts at most once, however often it is sent. The rest of its block is the request that it carries, with a header of its own. -->
  <sbe:message name="Once" id="17" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="nonce" id="2" type="int64"/>
    <field name="madeAt" id="3" type="int64"/>
  </sbe:message>
  <!-- One FIX message of a trader. The rest of its block is the request that it carries, with a header of its own. -->
  <sbe:message name="FixRequest" id="19" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="logon" id="2" type="int64"/>
    <field name="msgSeqNum" id="3" type="int64"/>
    <field name="displayQuantity" id="4" type="int64"/>
    <field name="expiresAt" id="5" type="int64"/>
    <field name="instrumentId" id="6" type="int16"/>
    <field name="faultyTag" id="7" type="uint16"/>
    <field name="kind" id="8" type="FixRequestKind"/>
    <field name="resent" id="9" type="Flag"/>
    <field name="postOnly" id="10" type="Flag"/>
    <field name="reduceOnly" id="11" type="Flag"/>
    <field name="code" id="12" type="char"/>
    <field name="symbol" id="13" type="Symbol"/>
    <field name="clOrdId" id="14" type="OrderTag"/>
    <field name="origClOrdId" id="15" type="OrderTag"/>
  </sbe:message>
  <sbe:message name="MoveFunds" id="18" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="fromAccountId" id="2" type="int32"/>
    <field name="toAccountId" id="3" type="int32"/>
    <field name="assetId" id="4" type="int16"/>
    <field name="amount" id="5" type="int64"/>
    <field name="reference" id="6" type="int64" sinceVersion="6"/>
  </sbe:message>
  <sbe:message name="SetProtection" id="10" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="windowMillis" id="2" type="int32"/>
    <field name="maxFills" id="3" type="int32"/>
    <field name="maxNotional" id="4" type="int64"/>
    <field name="assetId" id="5" type="int16"/>
  </sbe:message>
  <sbe:message name="CancelAfter" id="11" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="millis" id="2" type="int32"/>
  </sbe:message>

  <!-- leverage is in hundredths, and 0 leaves it as it is. With instrumentId 0, marginMode is for every perpetual, also those listed later. -->
  <sbe:message name="SetLeverage" id="14" sinceVersion="6">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="leverage" id="2" type="int32"/>
    <field name="instrumentId" id="3" type="int16"/>
    <field name="marginMode" id="4" type="MarginMode"/>
  </sbe:message>

  <!-- What a front end sequences in place of a new order or a replace that it could not admit in time. -->
  <sbe:message name="Shed" id="5">
    <field name="clientOrderId" id="1" type="int64"/>
  </sbe:message>

  <!-- The same for an order with a tag, so that its rejection is final for that tag. -->
  <sbe:message name="ShedTagged" id="13" sinceVersion="6">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="tag" id="2" type="OrderTag"/>
  </sbe:message>

  <!-- Requests from operators and price feeds. -->
  <sbe:message name="ListAsset" id="20">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="assetId" id="2" type="int16"/>
    <field name="decimals" id="3" type="uint8"/>
    <field name="symbol" id="4" type="Symbol"/>
  </sbe:message>
  <sbe:message name="ListInstrument" id="21">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int16"/>
    <field name="kind" id="3" type="InstrumentKind"/>
    <field name="symbol" id="4" type="Symbol"/>
    <field name="baseAssetId" id="5" type="int16"/>
    <field name="quoteAssetId" id="6" type="int16"/>
    <field name="priceDecimals" id="7" type="uint8"/>
    <field name="quantityDecimals" id="8" type="uint8"/>
    <field name="tickSize" id="9" type="int64"/>
    <field name="lotSize" id="10" type="int64"/>
    <field name="maxPrice" id="11" type="int64"/>
    <field name="maxQuantity" id="12" type="int64"/>
    <field name="minNotional" id="13" type="int64"/>
    <field name="maxNotional" id="14" type="int64"/>
    <field name="referencePrice" id="15" type="int64"/>
    <field name="bandBps" id="16" type="int16"/>
    <field name="makerFeeBps" id="17" type="int16"/>
    <field name="takerFeeBps" id="18" type="int16"/>
    <field name="initialMarginBps" id="19" type="int16"/>
    <field name="maintenanceMarginBps" id="20" type="int16"/>
    <field name="liquidationFeeBps" id="21" type="int16"/>
    <field name="fundingIntervalSeconds" id="22" type="int32"/>
    <field name="indexTimeoutMillis" id="23" type="int32"/>
    <field name="indexStepBps" id="24" type="int16"/>
    <field name="tierQuantity" id="25" type="int64"/>
    <field name="maxOpenInterest" id="26" type="int64"/>
    <field name="impactNotional" id="27" type="int64"/>
    <field name="observedAt" id="28" type="int64" sinceVersion="2"/>
    <field name="feeds" id="29" type="FeedIds" sinceVersion="3"/>
    <field name="quorum" id="30" type="uint8" sinceVersion="3"/>
    <field name="allowFewerFeeds" id="31" type="Flag" sinceVersion="3"/>
    <field name="auctionMillis" id="32" type="int64" sinceVersion="4"/>
    <field name="makerFeeDiscount" id="33" type="int8" sinceVersion="6" description="Hundredths of a basis point that come off the whole rate, from 0 to 99"/>
    <field name="takerFeeDiscount" id="34" type="int8" sinceVersion="6"/>
  </sbe:message>
  <sbe:message name="OpenAccount" id="22">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="clearingSessionId" id="3" type="int32"/>
    <field name="maxOpenOrders" id="4" type="int32"/>
    <field name="maxIcebergs" id="5" type="int32"/>
  </sbe:message>
  <sbe:message name="OpenSession" id="23">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="sessionId" id="2" type="int32"/>
    <field name="kind" id="3" type="SessionKind"/>
    <field name="accountId" id="4" type="int32"/>
    <field name="cancelOnDisconnect" id="5" type="Flag"/>
    <field name="ordersPerSecond" id="6" type="int32"/>
    <field name="burst" id="7" type="int32"/>
    <field name="credential" id="8" type="CredentialBytes"/>
    <field name="firmBps" id="9" type="int16"/>
    <field name="ordersOnly" id="10" type="Flag" sinceVersion="3"/>
    <field name="readOnly" id="11" type="Flag" sinceVersion="4"/>
    <field name="keyNonce" id="12" type="int64" sinceVersion="4"/>
  </sbe:message>
  <sbe:message name="OpenClearingSession" id="36" sinceVersion="3">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="sessionId" id="2" type="int32"/>
    <field name="firmId" id="3" type="int32"/>
    <field name="senderCompId" id="4" type="CompId"/>
    <field name="credential" id="5" type="CredentialBytes"/>
  </sbe:message>
  <sbe:message name="SetSenderCompId" id="37" sinceVersion="3">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="sessionId" id="2" type="int32"/>
    <field name="senderCompId" id="3" type="CompId"/>
  </sbe:message>
  <sbe:message name="ChangeCredential" id="24">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="sessionId" id="2" type="int32"/>
    <field name="credential" id="3" type="CredentialBytes"/>
  </sbe:message>
  <sbe:message name="Deposit" id="25">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="assetId" id="3" type="int16"/>
    <field name="amount" id="4" type="int64"/>
    <field name="reference" id="5" type="int64"/>
    <field name="referenceText" id="6" type="ReferenceText" sinceVersion="3"/>
    <field name="unless" id="7" type="int64" sinceVersion="7"/>
  </sbe:message>
  <sbe:message name="Withdraw" id="26">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="assetId" id="3" type="int16"/>
    <field name="amount" id="4" type="int64"/>
    <field name="reference" id="5" type="int64"/>
    <field name="referenceText" id="6" type="ReferenceText" sinceVersion="3"/>
    <field name="unless" id="7" type="int64" sinceVersion="7"/>
  </sbe:message>
  <sbe:message name="FundInsurance" id="27">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="amount" id="2" type="int64"/>
    <field name="reference" id="3" type="int64"/>
    <field name="referenceText" id="4" type="ReferenceText" sinceVersion="3"/>
  </sbe:message>
  <sbe:message name="ReverseDeposit" id="52" sinceVersion="6">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="reference" id="2" type="int64"/>
    <field name="referenceText" id="3" type="ReferenceText"/>
    <field name="unless" id="4" type="int64" sinceVersion="7"/>
  </sbe:message>
  <sbe:message name="BustTrade" id="53" sinceVersion="6">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="executionId" id="2" type="int64"/>
    <field name="price" id="3" type="int64"/>
    <field name="quantity" id="4" type="int64"/>
    <field name="notional" id="5" type="int64"/>
    <field name="buyerFee" id="6" type="int64"/>
    <field name="sellerFee" id="7" type="int64"/>
    <field name="buyerId" id="8" type="int32"/>
    <field name="sellerId" id="9" type="int32"/>
    <field name="instrumentId" id="10" type="int16"/>
    <field name="unless" id="11" type="int64" sinceVersion="7"/>
    <field name="markPrice" id="12" type="int64" sinceVersion="7"/>
  </sbe:message>
  <sbe:message name="SetInstrumentStatus" id="28">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int16"/>
    <field name="status" id="3" type="InstrumentStatus"/>
    <field name="expectedStatus" id="4" type="uint8" sinceVersion="5"/>
  </sbe:message>
  <sbe:message name="StartAuction" id="44" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="millis" id="2" type="int64"/>
    <field name="books" id="3" type="BookSet"/>
  </sbe:message>
  <sbe:message name="BlockAccount" id="29">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="blocked" id="3" type="Flag"/>
  </sbe:message>
  <sbe:message name="Activate" id="30">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="rules" id="2" type="uint8"/>
    <field name="books" id="3" type="BookSet"/>
  </sbe:message>
  <sbe:message name="SetVersion" id="48" sinceVersion="3">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="clusterVersion" id="2" type="uint16"/>
  </sbe:message>
  <sbe:message name="FinaliseVersion" id="49" sinceVersion="3">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="clusterVersion" id="2" type="uint16"/>
  </sbe:message>
  <sbe:message name="PrepareRollback" id="47" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="SetWitness" id="31">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="nodeId" id="2" type="int16"/>
    <field name="witness" id="3" type="Flag"/>
    <field name="expectedCount" id="4" type="uint8" sinceVersion="2"/>
  </sbe:message>
  <sbe:message name="DisableSession" id="32">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="sessionId" id="2" type="int32"/>
    <field name="disabled" id="3" type="Flag"/>
  </sbe:message>
  <sbe:message name="SetCapacity" id="33">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="maxOpenOrders" id="2" type="int32"/>
  </sbe:message>
  <sbe:message name="SetRetention" id="34" sinceVersion="3">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="seconds" id="2" type="int32"/>
  </sbe:message>
  <!-- After a loss of records: the keys, passwords and blocks are again what they should be. -->
  <sbe:message name="ConfirmAccess" id="55" sinceVersion="6">
    <field name="clientOrderId" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="IndexPrice" id="40">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int16"/>
    <field name="price" id="3" type="int64"/>
    <field name="observedAt" id="4" type="int64" sinceVersion="2"/>
  </sbe:message>
  <sbe:message name="SetFeeds" id="41" sinceVersion="3">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int16"/>
    <field name="feeds" id="3" type="FeedIds"/>
    <field name="quorum" id="4" type="uint8"/>
    <field name="allowFewerFeeds" id="5" type="Flag"/>
  </sbe:message>
  <sbe:message name="SetLimits" id="42" sinceVersion="3">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int16"/>
    <field name="maxPrice" id="3" type="int64"/>
    <field name="maxQuantity" id="4" type="int64"/>
    <field name="maxOpenInterest" id="5" type="int64"/>
    <field name="keepsLowerQuantity" id="6" type="Flag" sinceVersion="5"/>
  </sbe:message>
  <sbe:message name="AmendInstrument" id="43" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="instrumentId" id="2" type="int16"/>
    <field name="expectedAmendments" id="3" type="int32"/>
    <field name="tickSize" id="5" type="int64"/>
    <field name="lotSize" id="6" type="int64"/>
    <field name="maxPrice" id="7" type="int64"/>
    <field name="maxQuantity" id="8" type="int64"/>
    <field name="minNotional" id="9" type="int64"/>
    <field name="maxNotional" id="10" type="int64"/>
    <field name="bandBps" id="11" type="int16"/>
    <field name="makerFeeBps" id="12" type="int16"/>
    <field name="takerFeeBps" id="13" type="int16"/>
    <field name="initialMarginBps" id="14" type="int16"/>
    <field name="maintenanceMarginBps" id="15" type="int16"/>
    <field name="liquidationFeeBps" id="16" type="int16"/>
    <field name="fundingIntervalSeconds" id="17" type="int32"/>
    <field name="indexTimeoutMillis" id="18" type="int32"/>
    <field name="indexStepBps" id="19" type="int16"/>
    <field name="tierQuantity" id="20" type="int64"/>
    <field name="maxOpenInterest" id="21" type="int64"/>
    <field name="impactNotional" id="22" type="int64"/>
    <field name="makerFeeDiscount" id="23" type="int8" sinceVersion="6"/>
    <field name="takerFeeDiscount" id="24" type="int8" sinceVersion="6"/>
  </sbe:message>
  <sbe:message name="SetPositionLimit" id="54" sinceVersion="6">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="maxQuantity" id="2" type="int64" description="-1 for none"/>
    <field name="accountId" id="3" type="int32"/>
    <field name="instrumentId" id="4" type="int16"/>
  </sbe:message>
  <sbe:message name="SetBackstop" id="50" sinceVersion="6">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="maxNotional" id="2" type="int64" description="On each perpetual; 0 ends the enrolment"/>
    <field name="accountId" id="3" type="int32"/>
  </sbe:message>
  <sbe:message name="SetFundCap" id="51" sinceVersion="6">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="fundCap" id="2" type="int64"/>
    <field name="accountId" id="3" type="int32"/>
  </sbe:message>
  <sbe:message name="OpenSubAccount" id="59" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="parentId" id="3" type="int32"/>
  </sbe:message>
  <sbe:message name="SetRoles" id="56" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="sessionId" id="2" type="int32"/>
    <field name="roles" id="3" type="uint16"/>
  </sbe:message>
  <sbe:message name="SetFeeTier" id="57" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="tier" id="2" type="uint8"/>
    <field name="spotMakerBps" id="3" type="int16"/>
    <field name="spotTakerBps" id="4" type="int16"/>
    <field name="perpetualMakerBps" id="5" type="int16"/>
    <field name="perpetualTakerBps" id="6" type="int16"/>
    <field name="spotMakerDiscount" id="7" type="int8" sinceVersion="6"/>
    <field name="spotTakerDiscount" id="8" type="int8" sinceVersion="6"/>
    <field name="perpetualMakerDiscount" id="9" type="int8" sinceVersion="6"/>
    <field name="perpetualTakerDiscount" id="10" type="int8" sinceVersion="6"/>
  </sbe:message>
  <sbe:message name="SetAccountTier" id="58" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="tier" id="3" type="uint8"/>
  </sbe:message>
  <sbe:message name="AmendAccount" id="38" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="maxOpenOrders" id="3" type="int32"/>
    <field name="maxIcebergs" id="4" type="int32"/>
    <field name="unchanged" id="5" type="uint8" sinceVersion="5"/>
  </sbe:message>
  <sbe:message name="AmendSession" id="39" sinceVersion="4">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="sessionId" id="2" type="int32"/>
    <field name="cancelOnDisconnect" id="3" type="Flag"/>
    <field name="ordersPerSecond" id="4" type="int32"/>
    <field name="burst" id="5" type="int32"/>
    <field name="firmBps" id="6" type="int16"/>
    <field name="unchanged" id="7" type="uint8" sinceVersion="5"/>
  </sbe:message>
  <sbe:message name="FreezeWithdrawals" id="45" sinceVersion="3">
    <field name="clientOrderId" id="1" type="int64"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="frozen" id="3" type="Flag"/>
  </sbe:message>

  <!-- Records that the venue's own nodes put into the sequence. -->
  <sbe:message name="Login" id="60">
    <field name="gatewayId" id="1" type="int16"/>
    <field name="gatewayIncarnation" id="2" type="int32"/>
    <field name="token" id="3" type="int64"/>
    <field name="timelineId" id="4" type="int64" sinceVersion="3"/>
    <field name="firstResponse" id="5" type="int64" sinceVersion="3"/>
  </sbe:message>
  <sbe:message name="HangUp" id="98" sinceVersion="6">
  </sbe:message>
  <sbe:message name="Genesis" id="61">
    <field name="rules" id="1" type="uint8"/>
    <field name="witnesses" id="2" type="NodeIds"/>
    <field name="credential" id="3" type="CredentialBytes"/>
    <field name="retentionSeconds" id="4" type="int32" sinceVersion="3"/>
    <field name="clusterVersion" id="5" type="uint16" sinceVersion="3"/>
  </sbe:message>
  <sbe:message name="NodeAlive" id="62">
    <field name="incarnation" id="1" type="int32"/>
    <field name="oldestRules" id="2" type="uint8"/>
    <field name="newestRules" id="3" type="uint8"/>
    <field name="heapMegabytes" id="4" type="int32" sinceVersion="2"/>
    <field name="sentAt" id="5" type="int64" sinceVersion="3" description="By the sender's monotonic clock, and for it alone"/>
    <field name="newestVersion" id="6" type="uint16" sinceVersion="3"/>
  </sbe:message>
  <sbe:message name="Fence" id="63">
    <field name="firstDivergentSequence" id="1" type="int64"/>
  </sbe:message>
  <!-- From a witness that has never applied that earlier record, and now never will. A majority of them rejects it. -->
  <sbe:message name="RejectionVote" id="85" sinceVersion="3">
    <field name="recordSequence" id="1" type="int64"/>
    <field name="timelineId" id="2" type="int64" description="That of the record"/>
  </sbe:message>
  <!-- From a matching replica of the site that leads, while the witnesses are at the other. -->
  <sbe:message name="MoveWitnesses" id="95" sinceVersion="6">
    <field name="witnesses" id="1" type="NodeIds"/>
  </sbe:message>
  <sbe:message name="SnapshotMarker" id="64">
    <field name="previousMarker" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="Liquidate" id="65">
    <field name="accountId" id="1" type="int32"/>
    <field name="instrumentId" id="2" type="int16"/>
    <field name="liquidationCount" id="3" type="int64"/>
    <field name="counterparties" id="4" type="AccountIds"/>
    <field name="line" id="5" type="int64" sinceVersion="5" description="Shared by proposals that are on their way together"/>
    <field name="joining" id="6" type="int32" sinceVersion="5" description="A bit for each counterparty that joins that line"/>
    <field name="places" id="7" type="AccountIds" sinceVersion="5" description="Each counterparty's place in the ranking"/>
  </sbe:message>
  <sbe:message name="RiskAlive" id="79" sinceVersion="3">
    <field name="seenTime" id="1" type="int64" description="The venue time of the state that the risk replica has just looked at"/>
    <field name="stateTime" id="2" type="int64" sinceVersion="7" description="For the other risk replicas: the venue time of the state from which it would propose"/>
    <field name="leads" id="3" type="Flag" sinceVersion="7" description="For the other risk replicas: it proposes at full pace, so that they need not"/>
  </sbe:message>
  <!-- From a witness, while a book has follow-up work. -->
  <sbe:message name="Proceed" id="86" sinceVersion="4">
  </sbe:message>
  <sbe:message name="ReserveClearingNumber" id="66">
    <field name="sessionId" id="1" type="int32"/>
    <field name="token" id="2" type="int64"/>
    <field name="logon" id="3" type="int64" sinceVersion="3"/>
    <field name="received" id="4" type="int64" sinceVersion="3"/>
    <field name="confirmed" id="5" type="int64" sinceVersion="6"/>
    <field name="furtherRepeats" id="6" type="uint8" sinceVersion="6"/>
  </sbe:message>
  <!-- These two begin as a ReserveClearingNumber does. -->
  <sbe:message name="ClearingLogon" id="75" sinceVersion="3">
    <field name="sessionId" id="1" type="int32"/>
    <field name="token" id="2" type="int64"/>
    <field name="msgSeqNum" id="3" type="int64"/>
    <field name="fixesCompId" id="4" type="Flag"/>
    <field name="senderCompId" id="5" type="CompId"/>
    <field name="resets" id="6" type="Flag" sinceVersion="4"/>
    <field name="firstUnseen" id="7" type="int64" sinceVersion="5"/>
    <field name="passwordMark" id="8" type="int64" sinceVersion="5"/>
    <field name="sendingTime" id="9" type="int64" sinceVersion="5"/>
    <field name="tested" id="10" type="Flag" sinceVersion="5"/>
  </sbe:message>
  <sbe:message name="ClearingResume" id="76" sinceVersion="3">
    <field name="sessionId" id="1" type="int32"/>
    <field name="token" id="2" type="int64"/>
    <field name="logon" id="3" type="int64"/>
    <field name="expected" id="4" type="int64"/>
    <field name="toldOfLoss" id="5" type="Flag" sinceVersion="5"/>
    <field name="heardOfLoss" id="6" type="Flag" sinceVersion="5"/>
    <field name="program" id="7" type="int32" sinceVersion="5"/>
    <field name="engineTime" id="8" type="int64" sinceVersion="5"/>
    <field name="clockLoss" id="9" type="int32" sinceVersion="6"/>
  </sbe:message>
  <sbe:message name="NodeAction" id="67">
    <field name="requestedAt" id="1" type="int64"/>
    <field name="requestedBy" id="2" type="OperatorName"/>
    <field name="action" id="3" type="ActionText"/>
  </sbe:message>
  <!-- The login of a cluster with keys. It begins as a Login does. -->
  <sbe:message name="ProvenLogin" id="68">
    <field name="gatewayId" id="1" type="int16"/>
    <field name="gatewayIncarnation" id="2" type="int32"/>
    <field name="token" id="3" type="int64"/>
    <field name="passwordMark" id="4" type="int64"/>
    <field name="timelineId" id="5" type="int64" sinceVersion="3"/>
    <field name="firstResponse" id="6" type="int64" sinceVersion="3"/>
  </sbe:message>
  <!-- The first record of a timeline, which only the sequencers can write. Its parent ends with the record before. -->
  <sbe:message name="TimelineStarted" id="69" sinceVersion="3">
    <field name="timelineId" id="1" type="int64"/>
    <field name="parentId" id="2" type="int64"/>
    <field name="cause" id="3" type="TimelineCause"/>
    <field name="clusterId" id="4" type="int64"/>
    <field name="witnesses" id="5" type="NodeIds" sinceVersion="4"/>
    <field name="unmeasured" id="6" type="Flag" sinceVersion="5"/>
    <field name="missedNanos" id="7" type="int64" sinceVersion="5"/>
  </sbe:message>
  <!-- From each sequencer and relay. The venue cannot do with fewer nodes of the writer's kind than the quorum. -->
  <sbe:message name="DiskReport" id="73" sinceVersion="3">
    <field name="sequencer" id="1" type="Flag"/>
    <field name="quorum" id="2" type="int16"/>
    <field name="level" id="3" type="DiskLevel"/>
  </sbe:message>

  <!-- Responses. The client order ID is set on the one response that is a request's outcome, and is 0 on all others. -->
  <sbe:message name="LoggedIn" id="100">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="nextClientOrderId" id="4" type="int64"/>
    <field name="accountId" id="5" type="int32"/>
    <field name="epoch" id="6" type="int32"/>
    <field name="token" id="7" type="int64"/>
    <field name="afterCut" id="8" type="Flag" sinceVersion="6"/>
  </sbe:message>
  <sbe:message name="LoggedOut" id="101">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="epoch" id="4" type="int32"/>
  </sbe:message>
  <sbe:message name="Rejected" id="102">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="reason" id="4" type="RejectReason"/>
    <field name="detail" id="5" type="int64"/>
    <field name="allowed" id="6" type="int64" sinceVersion="4"/>
    <field name="actual" id="7" type="int64" sinceVersion="4"/>
    <field name="finalForTag" id="8" type="Flag" sinceVersion="6"/>
  </sbe:message>
  <sbe:message name="OrderAccepted" id="103">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="instrumentId" id="4" type="int16"/>
    <field name="side" id="5" type="Side"/>
    <field name="price" id="6" type="int64"/>
    <field name="quantity" id="7" type="int64"/>
  </sbe:message>
  <!-- The outcome of an ExtendedOrder. It begins as an OrderAccepted does. -->
  <sbe:message name="ExtendedOrderAccepted" id="115" sinceVersion="4">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="instrumentId" id="4" type="int16"/>
    <field name="side" id="5" type="Side"/>
    <field name="price" id="6" type="int64"/>
    <field name="quantity" id="7" type="int64"/>
    <field name="triggerKind" id="8" type="TriggerKind"/>
    <field name="triggerSource" id="9" type="TriggerSource"/>
    <field name="triggerPrice" id="10" type="int64"/>
    <field name="pairedWith" id="11" type="int64"/>
    <field name="expiresAt" id="12" type="int64"/>
    <field name="quoteAmount" id="13" type="int64"/>
    <field name="tag" id="14" type="OrderTag"/>
    <field name="orderType" id="15" type="OrderType"/>
    <field name="timeInForce" id="16" type="TimeInForce"/>
    <field name="reduceOnly" id="17" type="Flag"/>
    <field name="attachTo" id="18" type="Attachment" sinceVersion="6"/>
  </sbe:message>
  <sbe:message name="OrderFilled" id="104">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="orderRef" id="4" type="int64"/>
    <field name="executionId" id="5" type="int64"/>
    <field name="instrumentId" id="6" type="int16"/>
    <field name="side" id="7" type="Side"/>
    <field name="liquidity" id="8" type="Liquidity"/>
    <field name="price" id="9" type="int64"/>
    <field name="quantity" id="10" type="int64"/>
    <field name="openQuantity" id="11" type="int64"/>
    <field name="fee" id="12" type="int64"/>
    <field name="proceeds" id="13" type="int64" sinceVersion="3"/>
    <field name="funding" id="14" type="int64" sinceVersion="3"/>
    <field name="balance" id="15" type="int64" sinceVersion="3"/>
    <field name="notional" id="16" type="int64" sinceVersion="5"/>
  </sbe:message>
  <sbe:message name="OrderCancelled" id="105">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="orderRef" id="4" type="int64"/>
    <field name="quantity" id="5" type="int64"/>
    <field name="reason" id="6" type="CancelReason"/>
  </sbe:message>
  <sbe:message name="OrderReplaced" id="106">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="orderRef" id="4" type="int64"/>
    <field name="price" id="5" type="int64"/>
    <field name="quantity" id="6" type="int64"/>
    <field name="openQuantity" id="7" type="int64"/>
    <field name="keptPlace" id="8" type="Flag"/>
  </sbe:message>
  <sbe:message name="MassCancelled" id="107">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="count" id="4" type="int32"/>
    <field name="unfinished" id="5" type="Flag"/>
  </sbe:message>
  <sbe:message name="Done" id="108">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="DoneForOrder" id="119" sinceVersion="4">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="orderRef" id="4" type="int64"/>
    <field name="sessionId" id="5" type="int32"/>
  </sbe:message>
  <sbe:message name="Liquidated" id="109">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="instrumentId" id="4" type="int16"/>
    <field name="quantity" id="5" type="int64"/>
    <field name="penalty" id="6" type="int64"/>
    <field name="insurancePaid" id="7" type="int64"/>
    <field name="isCopy" id="8" type="Flag" sinceVersion="3"/>
  </sbe:message>
  <sbe:message name="BalanceChanged" id="112" sinceVersion="3">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="assetId" id="4" type="int16"/>
    <field name="cause" id="5" type="ChangeCause"/>
    <field name="isCopy" id="6" type="Flag"/>
    <field name="amount" id="7" type="int64"/>
    <field name="balance" id="8" type="int64"/>
    <field name="reference" id="9" type="int64"/>
  </sbe:message>
  <sbe:message name="PositionChanged" id="113" sinceVersion="3">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="instrumentId" id="4" type="int16"/>
    <field name="cause" id="5" type="ChangeCause"/>
    <field name="change" id="6" type="int64"/>
    <field name="size" id="7" type="int64"/>
  </sbe:message>
  <sbe:message name="StatementStart" id="114" sinceVersion="3">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="balances" id="4" type="int16"/>
    <field name="positions" id="5" type="int16"/>
  </sbe:message>
  <!-- It begins as an OrderReplaced does. -->
  <sbe:message name="StopReplaced" id="120" sinceVersion="4">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="orderRef" id="4" type="int64"/>
    <field name="price" id="5" type="int64"/>
    <field name="quantity" id="6" type="int64"/>
    <field name="openQuantity" id="7" type="int64"/>
    <field name="keptPlace" id="8" type="Flag"/>
    <field name="triggerPrice" id="9" type="int64"/>
  </sbe:message>
  <!-- Comes just before the outcome of a replace that was sent by FIX. -->
  <sbe:message name="OrderRenamed" id="121" sinceVersion="4">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="orderRef" id="4" type="int64"/>
    <field name="tag" id="5" type="OrderTag"/>
  </sbe:message>
  <!-- The refusal is 0 unless the order is cancelled for it. -->
  <sbe:message name="OrderTriggered" id="116" sinceVersion="4">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="orderRef" id="4" type="int64"/>
    <field name="price" id="5" type="int64"/>
    <field name="quantity" id="6" type="int64"/>
    <field name="refusal" id="7" type="RejectReason"/>
  </sbe:message>
  <!-- The block ends after the last entry's result. -->
  <sbe:message name="QuoteAccepted" id="117" sinceVersion="4">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="instrumentId" id="4" type="int16"/>
    <field name="bids" id="5" type="uint8"/>
    <field name="asks" id="6" type="uint8"/>
    <field name="results" id="7" type="QuoteResults"/>
  </sbe:message>
  <sbe:message name="ProtectionTripped" id="118" sinceVersion="4">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="clientOrderId" id="3" type="int64"/>
    <field name="fills" id="4" type="int32"/>
    <field name="notional" id="5" type="int64"/>
  </sbe:message>

  <!-- Market data. The number counts one instrument's messages from 1. -->
  <sbe:message name="InstrumentUpdate" id="150">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int16"/>
    <field name="number" id="4" type="int64"/>
    <field name="status" id="5" type="InstrumentStatus"/>
    <field name="rules" id="6" type="uint8"/>
    <field name="indexPrice" id="7" type="int64"/>
    <field name="markPrice" id="8" type="int64"/>
    <field name="fundingIndex" id="9" type="int64"/>
  </sbe:message>
  <sbe:message name="BookOrderAdded" id="151">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int16"/>
    <field name="number" id="4" type="int64"/>
    <field name="orderId" id="5" type="int64"/>
    <field name="side" id="6" type="Side"/>
    <field name="price" id="7" type="int64"/>
    <field name="quantity" id="8" type="int64"/>
    <field name="levelQuantity" id="9" type="int64"/>
  </sbe:message>
  <sbe:message name="BookOrderReduced" id="152">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int16"/>
    <field name="number" id="4" type="int64"/>
    <field name="orderId" id="5" type="int64"/>
    <field name="side" id="6" type="Side"/>
    <field name="price" id="7" type="int64"/>
    <field name="quantity" id="8" type="int64"/>
    <field name="levelQuantity" id="9" type="int64"/>
  </sbe:message>
  <sbe:message name="BookTrade" id="153">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int16"/>
    <field name="number" id="4" type="int64"/>
    <field name="orderId" id="5" type="int64"/>
    <field name="side" id="6" type="Side"/>
    <field name="price" id="7" type="int64"/>
    <field name="quantity" id="8" type="int64"/>
    <field name="levelQuantity" id="9" type="int64"/>
    <field name="executionId" id="10" type="int64"/>
  </sbe:message>
  <sbe:message name="InstrumentAmended" id="154" sinceVersion="4">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int16"/>
    <field name="number" id="4" type="int64"/>
    <field name="amendments" id="5" type="int32"/>
    <field name="tickSize" id="7" type="int64"/>
    <field name="lotSize" id="8" type="int64"/>
    <field name="maxPrice" id="9" type="int64"/>
    <field name="maxQuantity" id="10" type="int64"/>
    <field name="minNotional" id="11" type="int64"/>
    <field name="maxNotional" id="12" type="int64"/>
    <field name="bandBps" id="13" type="int16"/>
    <field name="makerFeeBps" id="14" type="int16"/>
    <field name="takerFeeBps" id="15" type="int16"/>
    <field name="initialMarginBps" id="16" type="int16"/>
    <field name="maintenanceMarginBps" id="17" type="int16"/>
    <field name="liquidationFeeBps" id="18" type="int16"/>
    <field name="fundingIntervalSeconds" id="19" type="int32"/>
    <field name="indexTimeoutMillis" id="20" type="int32"/>
    <field name="indexStepBps" id="21" type="int16"/>
    <field name="tierQuantity" id="22" type="int64"/>
    <field name="maxOpenInterest" id="23" type="int64"/>
    <field name="impactNotional" id="24" type="int64"/>
    <field name="makerFeeDiscount" id="25" type="int8" sinceVersion="6"/>
    <field name="takerFeeDiscount" id="26" type="int8" sinceVersion="6"/>
  </sbe:message>
  <sbe:message name="AuctionUpdate" id="155" sinceVersion="4">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int16"/>
    <field name="number" id="4" type="int64"/>
    <field name="price" id="5" type="int64"/>
    <field name="volume" id="6" type="int64"/>
    <field name="imbalance" id="7" type="int64"/>
    <field name="endsAt" id="8" type="int64"/>
  </sbe:message>

  <!-- A clearing session's stream, which drop copy turns into FIX. -->
  <sbe:message name="ClearingFill" id="180">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="executionId" id="3" type="int64"/>
    <field name="accountId" id="4" type="int32"/>
    <field name="sessionId" id="5" type="int32"/>
    <field name="orderId" id="6" type="int64"/>
    <field name="orderRef" id="7" type="int64"/>
    <field name="instrumentId" id="8" type="int16"/>
    <field name="side" id="9" type="Side"/>
    <field name="liquidity" id="10" type="Liquidity"/>
    <field name="price" id="11" type="int64"/>
    <field name="quantity" id="12" type="int64"/>
    <field name="openQuantity" id="13" type="int64"/>
    <field name="filledQuantity" id="14" type="int64"/>
    <field name="filledValue" id="15" type="int64"/>
    <field name="fee" id="16" type="int64"/>
    <field name="sinceLastReport" id="17" type="int64" sinceVersion="2"/>
    <field name="reportNumber" id="18" type="int64" sinceVersion="3"/>
    <field name="timeline" id="19" type="int64" sinceVersion="3"/>
    <field name="proceeds" id="20" type="int64" sinceVersion="3"/>
    <field name="funding" id="21" type="int64" sinceVersion="3"/>
    <field name="balance" id="22" type="int64" sinceVersion="3"/>
    <!-- The block ends before this field if the order has no tag. -->
    <field name="tag" id="23" type="OrderTag" sinceVersion="4"/>
  </sbe:message>
  <sbe:message name="ClearingNumberReserved" id="181">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="token" id="3" type="int64"/>
    <field name="sinceLastReport" id="4" type="int64" sinceVersion="2"/>
    <field name="reportNumber" id="5" type="int64" sinceVersion="3"/>
  </sbe:message>
  <!-- It begins as a ClearingNumberReserved does. -->
  <sbe:message name="ClearingLogonAnswered" id="182" sinceVersion="3">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="token" id="3" type="int64"/>
    <field name="sinceLastReport" id="4" type="int64"/>
    <field name="reportNumber" id="5" type="int64"/>
    <field name="received" id="6" type="int64"/>
    <field name="resumeLimit" id="7" type="int64"/>
    <field name="reportsKept" id="8" type="int64"/>
    <field name="accepted" id="9" type="Flag"/>
    <field name="senderCompId" id="10" type="CompId"/>
    <field name="origin" id="11" type="int64" sinceVersion="4"/>
    <field name="bar" id="12" type="LogonBar" sinceVersion="5"/>
    <field name="setBack" id="13" type="int64" sinceVersion="5"/>
    <field name="setBackBefore" id="14" type="int64" sinceVersion="5"/>
    <field name="firstUnconfirmed" id="15" type="int64" sinceVersion="6"/>
    <field name="resetAt" id="16" type="int64" sinceVersion="6"/>
    <field name="lastRepeat" id="17" type="int64" sinceVersion="6"/>
    <field name="numbersFell" id="18" type="Flag" sinceVersion="6"/>
  </sbe:message>
  <!-- In the stream of a trader's FIX session. It has all that its FIX message needs, so any front end can send that again. -->
  <sbe:message name="FixOrderReport" id="187" sinceVersion="4">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="sinceLastReport" id="3" type="int64"/>
    <field name="reportNumber" id="4" type="int64"/>
    <field name="timeline" id="5" type="int64"/>
    <field name="orderId" id="6" type="int64"/>
    <field name="price" id="7" type="int64"/>
    <field name="triggerPrice" id="8" type="int64"/>
    <field name="quantity" id="9" type="int64"/>
    <field name="openQuantity" id="10" type="int64"/>
    <field name="filledQuantity" id="11" type="int64"/>
    <field name="filledValue" id="12" type="int64"/>
    <field name="executionId" id="13" type="int64"/>
    <field name="lastPrice" id="14" type="int64"/>
    <field name="lastQuantity" id="15" type="int64"/>
    <field name="fee" id="16" type="int64"/>
    <field name="accountId" id="17" type="int32"/>
    <field name="count" id="18" type="int32"/>
    <field name="instrumentId" id="19" type="int16"/>
    <field name="faultyTag" id="20" type="uint16"/>
    <field name="execType" id="21" type="FixExecType"/>
    <field name="kind" id="22" type="FixRequestKind"/>
    <field name="side" id="23" type="Side"/>
    <field name="liquidity" id="24" type="Liquidity"/>
    <field name="refusal" id="25" type="RejectReason"/>
    <field name="cancelReason" id="26" type="CancelReason"/>
    <field name="code" id="27" type="char"/>
    <field name="symbol" id="28" type="Symbol"/>
    <field name="clOrdId" id="29" type="OrderTag"/>
    <field name="origClOrdId" id="30" type="OrderTag"/>
  </sbe:message>
  <sbe:message name="ClearingBalanceChanged" id="186" sinceVersion="3">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="accountId" id="3" type="int32"/>
    <field name="assetId" id="4" type="int16"/>
    <field name="cause" id="5" type="ChangeCause"/>
    <field name="amount" id="6" type="int64"/>
    <field name="balance" id="7" type="int64"/>
    <field name="reference" id="8" type="int64"/>
    <field name="sinceLastReport" id="9" type="int64"/>
    <field name="reportNumber" id="10" type="int64"/>
    <field name="timeline" id="11" type="int64"/>
  </sbe:message>

  <!-- Subscribing to market data: docs/market-data.md. -->
  <sbe:message name="Subscribe" id="200">
    <field name="instrumentId" id="1" type="int16"/>
    <field name="view" id="2" type="BookView"/>
    <field name="fromNumber" id="3" type="int64"/>
    <field name="timeline" id="4" type="int64" sinceVersion="3"/>
  </sbe:message>
  <sbe:message name="Unsubscribe" id="201">
    <field name="instrumentId" id="1" type="int16"/>
  </sbe:message>
  <sbe:message name="Subscribed" id="210">
    <field name="instrumentId" id="1" type="int16"/>
    <field name="view" id="2" type="BookView"/>
    <field name="fromNumber" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="SubscriptionRefused" id="211">
    <field name="instrumentId" id="1" type="int16"/>
    <field name="reason" id="2" type="RefusalReason"/>
    <field name="oldestNumber" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="Unsubscribed" id="212">
    <field name="instrumentId" id="1" type="int16"/>
  </sbe:message>
  <sbe:message name="SnapshotStart" id="213">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int16"/>
    <field name="number" id="4" type="int64"/>
    <field name="status" id="5" type="InstrumentStatus"/>
    <field name="rules" id="6" type="uint8"/>
    <field name="indexPrice" id="7" type="int64"/>
    <field name="markPrice" id="8" type="int64"/>
    <field name="fundingIndex" id="9" type="int64"/>
    <field name="entries" id="10" type="int32"/>
  </sbe:message>
  <sbe:message name="SnapshotEntry" id="214">
    <field name="instrumentId" id="1" type="int16"/>
    <field name="orderId" id="2" type="int64"/>
    <field name="side" id="3" type="Side"/>
    <field name="price" id="4" type="int64"/>
    <field name="quantity" id="5" type="int64"/>
  </sbe:message>
  <sbe:message name="SnapshotEnd" id="215">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int16"/>
    <field name="number" id="4" type="int64"/>
  </sbe:message>
  <sbe:message name="LevelUpdate" id="216">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int16"/>
    <field name="number" id="4" type="int64"/>
    <field name="side" id="5" type="Side"/>
    <field name="price" id="6" type="int64"/>
    <field name="levelQuantity" id="7" type="int64"/>
    <field name="tradedQuantity" id="8" type="int64"/>
  </sbe:message>
  <sbe:message name="ConflatedLevels" id="217">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int16"/>
    <field name="number" id="4" type="int64"/>
    <field name="status" id="5" type="InstrumentStatus"/>
    <field name="rules" id="6" type="uint8"/>
    <field name="indexPrice" id="7" type="int64"/>
    <field name="markPrice" id="8" type="int64"/>
    <field name="fundingIndex" id="9" type="int64"/>
    <field name="bidPrices" id="10" type="BestLevels"/>
    <field name="bidQuantities" id="11" type="BestLevels"/>
    <field name="askPrices" id="12" type="BestLevels"/>
    <field name="askQuantities" id="13" type="BestLevels"/>
  </sbe:message>

  <!-- From a replica to its front ends, ahead of the output of a record that may end a session's access. Clients never see it. -->
  <sbe:message name="AccessChanging" id="218">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="sessionId" id="3" type="int32"/>
  </sbe:message>

  <!-- From a replica to its front ends, ahead of the output of a new timeline. Clients never see it. -->
  <sbe:message name="TimelineEnded" id="71" sinceVersion="3">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
  </sbe:message>

  <!-- From a replica to its own gateway role, ahead of the output of a login. It never leaves the process. -->
  <sbe:message name="LoginMadeBy" id="219">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="gatewayIncarnation" id="3" type="int32"/>
  </sbe:message>

  <!-- Queries to risk replicas: docs/queries.md. They have the IDs from 230 to 239, and all begin as a ReferenceQuery does. -->
  <sbe:message name="AccountQuery" id="230">
    <field name="queryId" id="1" type="int64"/>
    <field name="minSequence" id="2" type="int64"/>
    <field name="accountId" id="3" type="int32"/>
  </sbe:message>
  <sbe:message name="ReferenceQuery" id="231">
    <field name="queryId" id="1" type="int64"/>
    <field name="minSequence" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="VenueQuery" id="232">
    <field name="queryId" id="1" type="int64"/>
    <field name="minSequence" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="SessionQuery" id="233">
    <field name="queryId" id="1" type="int64"/>
    <field name="minSequence" id="2" type="int64"/>
    <field name="sessionId" id="3" type="int32"/>
  </sbe:message>
  <sbe:message name="TransferQuery" id="235" sinceVersion="3">
    <field name="queryId" id="1" type="int64"/>
    <field name="minSequence" id="2" type="int64"/>
    <field name="reference" id="3" type="int64"/>
  </sbe:message>
  <!-- These three begin as an AccountQuery does. -->
  <sbe:message name="OrdersQuery" id="234" sinceVersion="4">
    <field name="queryId" id="1" type="int64"/>
    <field name="minSequence" id="2" type="int64"/>
    <field name="accountId" id="3" type="int32"/>
    <field name="instrumentId" id="4" type="int16"/>
    <field name="afterSessionId" id="5" type="int32"/>
    <field name="afterInstrumentId" id="6" type="int16"/>
    <field name="afterOrderId" id="7" type="int64"/>
    <field name="afterOrderRef" id="8" type="int64"/>
  </sbe:message>
  <sbe:message name="OrderQuery" id="236" sinceVersion="4">
    <field name="queryId" id="1" type="int64"/>
    <field name="minSequence" id="2" type="int64"/>
    <field name="accountId" id="3" type="int32"/>
    <field name="orderRef" id="4" type="int64"/>
    <field name="sessionId" id="5" type="int32"/>
    <field name="tag" id="6" type="OrderTag"/>
  </sbe:message>
  <sbe:message name="ApiKeysQuery" id="237" sinceVersion="4">
    <field name="queryId" id="1" type="int64"/>
    <field name="minSequence" id="2" type="int64"/>
    <field name="accountId" id="3" type="int32"/>
  </sbe:message>
  <!-- Which of the next accounts would be below maintenance margin under these terms. -->
  <sbe:message name="MarginQuery" id="238" sinceVersion="4">
    <field name="queryId" id="1" type="int64"/>
    <field name="minSequence" id="2" type="int64"/>
    <field name="instrumentId" id="3" type="int16"/>
    <field name="maintenanceMarginBps" id="4" type="int16"/>
    <field name="tierQuantity" id="5" type="int64"/>
    <field name="firstAccountId" id="6" type="int32"/>
  </sbe:message>
  <sbe:message name="GuestQuery" id="239" sinceVersion="6" description="Followed by a whole query, which is answered as this session's">
    <field name="queryId" id="1" type="int64"/>
    <field name="minSequence" id="2" type="int64"/>
    <field name="sessionId" id="3" type="int32"/>
    <field name="password" id="4" type="Password"/>
  </sbe:message>
  <sbe:message name="FirstUseQuery" id="901" sinceVersion="6" description="Refused if this port has heard of the token with another user">
    <field name="queryId" id="1" type="int64"/>
    <field name="minSequence" id="2" type="int64"/>
    <field name="token" id="3" type="int64"/>
    <field name="user" id="4" type="int64"/>
    <field name="share" id="5" type="int32"/>
  </sbe:message>
  <sbe:message name="QueryAnswered" id="240">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="queryId" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="QueryRefused" id="241">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="queryId" id="3" type="int64"/>
    <field name="reason" id="4" type="RefusalReason"/>
  </sbe:message>
  <sbe:message name="AccountReport" id="242">
    <field name="accountId" id="1" type="int32"/>
    <field name="blocked" id="2" type="Flag"/>
    <field name="openOrders" id="3" type="int32"/>
    <field name="maxOpenOrders" id="4" type="int32"/>
    <field name="liquidationCount" id="5" type="int64"/>
    <field name="equity" id="6" type="int64"/>
    <field name="initialMargin" id="7" type="int64"/>
    <field name="maintenanceMargin" id="8" type="int64"/>
    <field name="free" id="9" type="int64"/>
    <field name="maxIcebergs" id="10" type="int32"/>
    <field name="withdrawalsFrozen" id="11" type="Flag" sinceVersion="3"/>
  </sbe:message>
  <sbe:message name="FeeTierReport" id="280" sinceVersion="4">
    <field name="tier" id="1" type="uint8"/>
    <field name="spotMakerBps" id="2" type="int16"/>
    <field name="spotTakerBps" id="3" type="int16"/>
    <field name="perpetualMakerBps" id="4" type="int16"/>
    <field name="perpetualTakerBps" id="5" type="int16"/>
    <field name="spotMakerDiscount" id="6" type="int8" sinceVersion="6"/>
    <field name="spotTakerDiscount" id="7" type="int8" sinceVersion="6"/>
    <field name="perpetualMakerDiscount" id="8" type="int8" sinceVersion="6"/>
    <field name="perpetualTakerDiscount" id="9" type="int8" sinceVersion="6"/>
  </sbe:message>
  <sbe:message name="SubAccountReport" id="281" sinceVersion="4">
    <field name="accountId" id="1" type="int32"/>
    <field name="parentId" id="2" type="int32"/>
  </sbe:message>

  <!-- What an account has chosen for a perpetual, or with instrumentId 0 its usual mode. The amounts are those of an isolated pool, and otherwise 0. -->
  <sbe:message name="LeverageReport" id="282" sinceVersion="6">
    <field name="margin" id="1" type="int64"/>
    <field name="equity" id="2" type="int64"/>
    <field name="initialMargin" id="3" type="int64"/>
    <field name="maintenanceMargin" id="4" type="int64"/>
    <field name="leverage" id="5" type="int32"/>
    <field name="instrumentId" id="6" type="int16"/>
    <field name="marginMode" id="7" type="MarginMode"/>
    <field name="positionLimit" id="8" type="int64" description="-1 for none"/>
  </sbe:message>
  <sbe:message name="BackstopReport" id="283" sinceVersion="6">
    <field name="amount" id="1" type="int64" description="A firm's maxNotional, or the fund's cap"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="isFund" id="3" type="Flag"/>
  </sbe:message>
  <sbe:message name="BalanceReport" id="243">
    <field name="assetId" id="1" type="int16"/>
    <field name="balance" id="2" type="int64"/>
    <field name="holds" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="PositionReport" id="244">
    <field name="instrumentId" id="1" type="int16"/>
    <field name="size" id="2" type="int64"/>
    <field name="cost" id="3" type="int64"/>
    <field name="unrealised" id="4" type="int64"/>
    <field name="buys" id="5" type="int64"/>
    <field name="sells" id="6" type="int64"/>
    <field name="markPrice" id="7" type="int64" sinceVersion="7"/>
  </sbe:message>
  <sbe:message name="AssetReport" id="245">
    <field name="assetId" id="1" type="int16"/>
    <field name="decimals" id="2" type="uint8"/>
    <field name="symbol" id="3" type="Symbol"/>
  </sbe:message>
  <sbe:message name="InstrumentReport" id="246">
    <field name="instrumentId" id="1" type="int16"/>
    <field name="kind" id="2" type="InstrumentKind"/>
    <field name="symbol" id="3" type="Symbol"/>
    <field name="baseAssetId" id="4" type="int16"/>
    <field name="quoteAssetId" id="5" type="int16"/>
    <field name="priceDecimals" id="6" type="uint8"/>
    <field name="quantityDecimals" id="7" type="uint8"/>
    <field name="tickSize" id="8" type="int64"/>
    <field name="lotSize" id="9" type="int64"/>
    <field name="maxPrice" id="10" type="int64"/>
    <field name="maxQuantity" id="11" type="int64"/>
    <field name="minNotional" id="12" type="int64"/>
    <field name="maxNotional" id="13" type="int64"/>
    <field name="referencePrice" id="14" type="int64"/>
    <field name="bandBps" id="15" type="int16"/>
    <field name="makerFeeBps" id="16" type="int16"/>
    <field name="takerFeeBps" id="17" type="int16"/>
    <field name="initialMarginBps" id="18" type="int16"/>
    <field name="maintenanceMarginBps" id="19" type="int16"/>
    <field name="liquidationFeeBps" id="20" type="int16"/>
    <field name="fundingIntervalSeconds" id="21" type="int32"/>
    <field name="indexTimeoutMillis" id="22" type="int32"/>
    <field name="status" id="23" type="InstrumentStatus"/>
    <field name="rules" id="24" type="uint8"/>
    <field name="indexPrice" id="25" type="int64"/>
    <field name="markPrice" id="26" type="int64"/>
    <field name="fundingIndex" id="27" type="int64"/>
    <field name="staleIndex" id="28" type="Flag"/>
    <field name="indexStepBps" id="29" type="int16"/>
    <field name="tierQuantity" id="30" type="int64"/>
    <field name="maxOpenInterest" id="31" type="int64"/>
    <field name="impactNotional" id="32" type="int64"/>
    <field name="openInterest" id="33" type="int64"/>
    <field name="feeds" id="34" type="FeedIds" sinceVersion="3"/>
    <field name="quorum" id="35" type="uint8" sinceVersion="3"/>
    <field name="freshFeeds" id="36" type="uint8" sinceVersion="3" description="Bit n is set if the feed in place n has a fresh price"/>
    <field name="amendments" id="37" type="int32" sinceVersion="4"/>
    <field name="makerFeeDiscount" id="38" type="int8" sinceVersion="6"/>
    <field name="takerFeeDiscount" id="39" type="int8" sinceVersion="6"/>
  </sbe:message>
  <sbe:message name="VenueReport" id="247">
    <field name="rules" id="1" type="uint8"/>
    <field name="witnesses" id="2" type="NodeIds"/>
    <field name="insuranceFund" id="3" type="int64"/>
    <field name="highestAccountId" id="4" type="int32"/>
    <field name="highestSessionId" id="5" type="int32"/>
    <field name="openOrders" id="6" type="int32"/>
    <field name="capacity" id="7" type="int32"/>
    <field name="withdrawalsFrozen" id="8" type="Flag" sinceVersion="3"/>
  </sbe:message>
  <sbe:message name="NodeReport" id="248">
    <field name="nodeId" id="1" type="int16"/>
    <field name="live" id="2" type="Flag"/>
    <field name="oldestRules" id="3" type="uint8"/>
    <field name="newestRules" id="4" type="uint8"/>
    <field name="lastAlive" id="5" type="int64"/>
  </sbe:message>
  <sbe:message name="SessionReport" id="249">
    <field name="sessionId" id="1" type="int32"/>
    <field name="kind" id="2" type="SessionKind"/>
    <field name="loggedIn" id="3" type="Flag" sinceVersion="3"/>
    <field name="accountId" id="4" type="int32" sinceVersion="4"/>
    <field name="disabled" id="5" type="Flag" sinceVersion="4"/>
    <field name="readOnly" id="6" type="Flag" sinceVersion="4"/>
    <field name="keyNonce" id="7" type="int64" sinceVersion="4"/>
    <field name="cancelOnDisconnect" id="8" type="Flag" sinceVersion="4"/>
    <field name="ordersPerSecond" id="9" type="int32" sinceVersion="4"/>
    <field name="burst" id="10" type="int32" sinceVersion="4"/>
    <field name="firmBps" id="11" type="int16" sinceVersion="4"/>
    <field name="roles" id="12" type="uint16" sinceVersion="4"/>
  </sbe:message>
  <sbe:message name="TransferReport" id="254" sinceVersion="3">
    <field name="reference" id="1" type="int64"/>
    <field name="kind" id="2" type="TransferKind"/>
    <field name="accountId" id="3" type="int32"/>
    <field name="assetId" id="4" type="int16"/>
    <field name="amount" id="5" type="int64"/>
    <field name="sessionId" id="6" type="int32"/>
    <field name="sequence" id="7" type="int64"/>
    <field name="time" id="8" type="int64"/>
  </sbe:message>
  <sbe:message name="OrderReport" id="250" sinceVersion="4">
    <field name="orderId" id="1" type="int64"/>
    <field name="sessionId" id="2" type="int32"/>
    <field name="orderRef" id="3" type="int64"/>
    <field name="instrumentId" id="4" type="int16"/>
    <field name="side" id="5" type="Side"/>
    <field name="status" id="6" type="OrderStatus"/>
    <field name="orderType" id="7" type="OrderType"/>
    <field name="timeInForce" id="8" type="TimeInForce"/>
    <field name="reduceOnly" id="9" type="Flag"/>
    <field name="price" id="10" type="int64"/>
    <field name="quantity" id="11" type="int64"/>
    <field name="openQuantity" id="12" type="int64"/>
    <field name="filledQuantity" id="13" type="int64"/>
    <field name="filledValue" id="14" type="int64"/>
    <field name="displayQuantity" id="15" type="int64"/>
    <field name="triggerKind" id="16" type="TriggerKind"/>
    <field name="triggerSource" id="17" type="TriggerSource"/>
    <field name="triggerPrice" id="18" type="int64"/>
    <field name="pairedWith" id="19" type="int64"/>
    <field name="expiresAt" id="20" type="int64"/>
    <field name="tag" id="21" type="OrderTag"/>
    <field name="attachTo" id="22" type="Attachment" sinceVersion="6"/>
    <field name="trailingTrigger" id="23" type="int64" sinceVersion="6"/>
  </sbe:message>
  <sbe:message name="TimelineReport" id="252" sinceVersion="4">
    <field name="timeline" id="1" type="int64"/>
    <field name="firstSequence" id="2" type="int64"/>
    <field name="startedAt" id="3" type="int64"/>
    <field name="followsLoss" id="4" type="Flag"/>
  </sbe:message>
  <sbe:message name="RequestsEndReport" id="253" sinceVersion="4">
    <field name="sessionId" id="1" type="int32"/>
    <field name="timelineNumber" id="2" type="int32"/>
    <field name="lastClientOrderId" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="MarginReport" id="251" sinceVersion="4">
    <field name="accountId" id="1" type="int32"/>
    <field name="size" id="2" type="int64"/>
    <field name="equity" id="3" type="int64"/>
    <field name="maintenanceMargin" id="4" type="int64"/>
    <field name="amendedMaintenanceMargin" id="5" type="int64"/>
  </sbe:message>

  <!-- For a client that follows an account. The next packet is that session's response with that number. -->
  <sbe:message name="ResponseOf" id="270" sinceVersion="4">
    <field name="number" id="1" type="int64"/>
    <field name="sessionId" id="2" type="int32"/>
  </sbe:message>
  <!-- It has had the responses of all records up to this one. The account's sessions have had this number of them in all. -->
  <sbe:message name="FollowedThrough" id="271" sinceVersion="4">
    <field name="sequence" id="1" type="int64"/>
    <field name="time" id="2" type="int64"/>
    <field name="number" id="3" type="int64"/>
  </sbe:message>
</sbe:messageSchema>
