<?xml version="1.0" encoding="UTF-8"?>
<!--
  What nodes say to each other. Each frame holds one message, and its body, if it has one, fills the rest of the frame.
  The version is the cluster version, and docs/versions.md says how a message may change. A field that the sender lacks reads as 0.
-->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe"
                   package="meridian.protocol.links" id="8" version="3" byteOrder="littleEndian">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <enum name="Feed" encodingType="uint8" description="What a subscriber wants of a server">
      <validValue name="STATUS" description="Nothing but frequent word of how far the server has come">0</validValue>
      <validValue name="HEADERS" description="The header of each block, whose digest vouches for the history up to there">1</validValue>
      <validValue name="BLOCKS">2</validValue>
      <validValue name="NOTICES" description="A StreamNotice whenever there are more blocks, for one who reads them from shared memory">3</validValue>
      <validValue name="PACED_NOTICES" description="The same, after the other subscribers and at most once a millisecond">4</validValue>
    </enum>
    <enum name="Confirmation" encodingType="uint8" description="How a relay knows that its timelines are those of a majority of the sequencers">
      <validValue name="NONE" description="It knows only what its disk says, which may be an old one">0</validValue>
      <validValue name="EARLIER" description="They have said so since its start, but may have given up its last records since">1</validValue>
      <validValue name="CURRENT" description="They say so now, to it or to the relay that has just sent it a block">2</validValue>
    </enum>
  </types>

  <!-- Every link. Each end sends this first, and again when it learns of a later final version. -->
  <sbe:message name="Hello" id="1">
    <field name="clusterId" id="1" type="int64" description="0 from a tool"/>
    <field name="finalVersion" id="2" type="uint16" description="The latest cluster version that the sender knows to be final"/>
    <field name="newestVersion" id="3" type="uint16" description="The newest in its binary"/>
    <field name="takesCompressed" id="4" type="uint8" description="1 if the sender can open a Compressed"/>
  </sbe:message>
  <sbe:message name="Compressed" id="2" description="In place of a large frame, between machines. The body is its first 128 bytes, and the rest as one LZ4 block">
    <field name="frameBytes" id="1" type="int32" description="At most 2 MiB"/>
  </sbe:message>

  <!-- From a submitter to a sequencer. -->
  <sbe:message name="OpenReign" id="10" description="The batches that follow start again from the oldest uncommitted one">
    <field name="reign" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="Submit" id="11" description="The body is a batch, as it will lie in the log"/>
  <sbe:message name="Present" id="12" description="Answers a status, so that each sequencer knows who could use it as a leader">
    <field name="roles" id="1" type="int32" description="The bits of its roles"/>
  </sbe:message>
  <sbe:message name="Stranded" id="13" description="The submitter hears this sequencer, but no leader"/>
  <!-- From a sequencer to a submitter. -->
  <sbe:message name="IntakeStatus" id="14">
    <field name="reign" id="1" type="int64" description="0 unless it leads"/>
    <field name="term" id="2" type="int64"/>
    <field name="committedBatch" id="3" type="int64" description="The batches of this link up to this one are on a majority of disks"/>
    <field name="busy" id="4" type="uint8" description="1 while batches of this link wait for a commit, or the leader has stopped reading"/>
  </sbe:message>

  <!-- To a server of the stream, which is a sequencer or a relay. -->
  <sbe:message name="StreamSubscription" id="20" description="Replaces the last one">
    <field name="subscription" id="1" type="int32"/>
    <field name="fromSequence" id="2" type="int64"/>
    <field name="feed" id="3" type="Feed"/>
  </sbe:message>
  <sbe:message name="Attestation" id="21">
    <field name="witnessId" id="1" type="int32"/>
    <field name="sequence" id="2" type="int64"/>
    <field name="chain" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="StreamDamage" id="22" description="This record could not be read from the files of the server">
    <field name="sequence" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="StreamFetch" id="23" description="The record may be in its archive. The answer is one StreamData, perhaps empty">
    <field name="sequence" id="1" type="int64"/>
  </sbe:message>
  <!-- From a server of the stream. -->
  <sbe:message name="StreamStatus" id="24" description="Also its heartbeat. The body is the ID of each voter, as an int32. A relay names those of its last block">
    <field name="oldestSequence" id="1" type="int64"/>
    <field name="lastSequence" id="2" type="int64"/>
    <field name="retainFrom" id="3" type="int64"/>
    <field name="appliedIndex" id="4" type="int64"/>
    <field name="leads" id="5" type="uint8"/>
    <field name="confirmation" id="6" type="Confirmation"/>
    <field name="mayHaveForgotten" id="7" type="uint8" description="1 from a relay that may have lost records which it had passed on"/>
    <field name="unprovedSequence" id="8" type="int64" description="The last record that a relay found behind damage and could not prove, or 0"/>
    <field name="unforcedRecords" id="9" type="int64" description="How many of its last records may not survive a power cut or a promotion"/>
  </sbe:message>
  <sbe:message name="StreamData" id="25" description="The body is consecutive blocks, or their headers alone">
    <field name="subscription" id="1" type="int32"/>
  </sbe:message>
  <sbe:message name="StreamTimelines" id="26" description="Before the first status, and whenever they change. The body is its timelines"/>
  <sbe:message name="StreamNotice" id="27" description="Wakes a reader of shared memory. The first answers its subscription"/>

  <!-- From a gateway replica to a matching replica, which answers with each Attestation that it makes. -->
  <sbe:message name="AttestationsWanted" id="28"/>

  <!-- To a sequencer's server of the stream, from a replica that hears no leader or from a backup. It answers each StreamStatus. -->
  <sbe:message name="Sighting" id="29" description="The last committed record that the sender knows of">
    <field name="nodeId" id="1" type="int32" description="0 from a backup"/>
    <field name="timelineId" id="2" type="int64"/>
    <field name="sequence" id="3" type="int64"/>
  </sbe:message>

  <!-- From a front end to a replica. Here and in the other direction, each frame ends with a CRC-32C of the rest. -->
  <sbe:message name="Audience" id="30" description="Comes first, and says whose output is wanted">
    <field name="audience" id="1" type="int32"/>
    <field name="startSecret" id="2" type="int32"/>
    <field name="compares" id="3" type="uint8" description="1 if it passes on uncertified output only when two witnesses have sent the same chain value"/>
  </sbe:message>
  <sbe:message name="Ping" id="31"/>
  <sbe:message name="Question" id="32" description="The topic says what the body is">
    <field name="questionId" id="1" type="int64"/>
    <field name="leastSequence" id="2" type="int64"/>
    <field name="topic" id="3" type="int32"/>
  </sbe:message>
  <sbe:message name="QuestionWithdrawn" id="33">
    <field name="questionId" id="1" type="int64"/>
  </sbe:message>
  <!-- From a replica to a front end. -->
  <sbe:message name="Output" id="34" description="The body is the messages of these records: i32 length, i32 key, i64 number, bytes">
    <field name="after" id="1" type="int64"/>
    <field name="through" id="2" type="int64"/>
    <field name="venueNanos" id="3" type="int64"/>
    <field name="timelineId" id="4" type="int64" description="That of the last of these records"/>
    <field name="timelineFirstSequence" id="5" type="int64"/>
    <field name="timelineStartedNanos" id="6" type="int64"/>
    <field name="uncertified" id="7" type="int64" description="How many of the last records up to 'through' are not certified. Only one of two or three witnesses sends any"/>
    <field name="chain" id="8" type="int64" description="If there are any, the sender's chain value at 'through', or 0"/>
  </sbe:message>
  <sbe:message name="Pong" id="35">
    <field name="appliedByRisk" id="1" type="int64"/>
    <field name="disksAreFull" id="2" type="uint8"/>
    <field name="haltedAt" id="3" type="int64" description="The poisoned record at which trading is halted, or 0"/>
    <field name="queuedNanos" id="4" type="int64" description="How long the oldest record that the replica has not served has waited there"/>
    <field name="admissionLimit" id="5" type="int64" description="The record beyond which a desk would leave the spare witness behind, or 0"/>
  </sbe:message>
  <sbe:message name="Answer" id="36" description="The body is the answer">
    <field name="questionId" id="1" type="int64"/>
  </sbe:message>

  <!-- Between sequencers. Every message begins with the number of a call, which its answer repeats. 0 asks for no answer. -->
  <sbe:message name="Greeting" id="40" description="The first after the hello. The body is the timelines of the caller">
    <field name="call" id="1" type="int64"/>
    <field name="sequencerId" id="2" type="int32"/>
    <field name="life" id="3" type="int64"/>
    <field name="lastSequence" id="4" type="int64"/>
    <field name="deathNotice" id="5" type="int64" description="The secret of the datagram that will tell of its death, or 0"/>
  </sbe:message>
  <sbe:message name="Greeted" id="41" description="The body is the lives that the callee knows, and then its timelines">
    <field name="call" id="1" type="int64"/>
    <field name="lastSequence" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="RaftAppend" id="42" description="The body is an AppendEntriesRequestProto of Ratis">
    <field name="call" id="1" type="int64"/>
    <field name="previousStamp" id="2" type="int64" description="In a probe, the venue time of the newest input up to the previous entry, or 0"/>
  </sbe:message>
  <sbe:message name="RaftAppended" id="43" description="The body is an AppendEntriesReplyProto">
    <field name="call" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="RaftVoteWanted" id="44" description="The body is a RequestVoteRequestProto">
    <field name="call" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="RaftVote" id="45" description="The body is a RequestVoteReplyProto">
    <field name="call" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="RaftTakeOver" id="46" description="The leader hands over. The body is a StartLeaderElectionRequestProto">
    <field name="call" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="OneShort" id="47" description="Up to this entry the disk of the follower would complete a majority">
    <field name="call" id="1" type="int64"/>
    <field name="term" id="2" type="int64"/>
    <field name="index" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="Behind" id="48" description="The leader no longer has the entries that the follower needs">
    <field name="call" id="1" type="int64"/>
    <field name="neededIndex" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="ReportWanted" id="49">
    <field name="call" id="1" type="int64"/>
    <field name="fingerprintIndex" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="SequencerReport" id="50" description="The body is its membership, and then the lives that it has settled">
    <field name="call" id="1" type="int64"/>
    <field name="sequencerId" id="2" type="int32"/>
    <field name="term" id="3" type="int64"/>
    <field name="lastTerm" id="4" type="int64"/>
    <field name="lastIndex" id="5" type="int64"/>
    <field name="flags" id="6" type="int64" description="A bit for each Report.Flag. Unknown ones are ignored"/>
    <field name="epochNanos" id="7" type="int64"/>
    <field name="venueNanos" id="8" type="int64"/>
    <field name="reach" id="9" type="int64"/>
    <field name="fingerprint" id="10" type="int64"/>
    <field name="logSequence" id="11" type="int64" description="The last record that its log would give, if it has compared that with the relays"/>
    <field name="relayId" id="12" type="int32" description="The relay that is furthest beyond its log"/>
    <field name="relaySequence" id="13" type="int64" description="That relay's last record, or 0"/>
    <field name="votersHeard" id="14" type="int32" description="How many voters it has been in touch with for some seconds, itself included"/>
    <field name="slowRate" id="15" type="int64" description="The records a second that it sequenced when its link was last slow"/>
  </sbe:message>
  <sbe:message name="CheckpointWanted" id="51">
    <field name="call" id="1" type="int64"/>
    <field name="oldestIndex" id="2" type="int64"/>
    <field name="fromByte" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="CheckpointPart" id="52" description="The body is the next bytes">
    <field name="call" id="1" type="int64"/>
    <field name="totalBytes" id="2" type="int64" description="0 if it has none that is new enough"/>
  </sbe:message>
  <sbe:message name="CallDeclined" id="53" description="The callee has no answer, or does not know the question">
    <field name="call" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="LogTailWanted" id="54" description="For the blocks that the callee's log gives after that record, committed or not">
    <field name="call" id="1" type="int64"/>
    <field name="afterSequence" id="2" type="int64"/>
    <field name="fromByte" id="3" type="int32"/>
  </sbe:message>
  <sbe:message name="LogTailPart" id="55" description="The body is a part of those blocks">
    <field name="call" id="1" type="int64"/>
    <field name="lastTerm" id="2" type="int64"/>
    <field name="lastIndex" id="3" type="int64"/>
    <field name="totalBytes" id="4" type="int32"/>
  </sbe:message>

  <!-- Between replicas. A link carries one question at a time, and its answer. -->
  <sbe:message name="SnapshotsWanted" id="60" description="Answered with the Numbers of the certified snapshots"/>
  <sbe:message name="SnapshotPartWanted" id="61" description="Answered with a FilePart">
    <field name="sequence" id="1" type="int64"/>
    <field name="fromByte" id="2" type="int64"/>
    <field name="mostBytes" id="3" type="int32" description="0 leaves the part's size to the peer. Release 0.5.0 and earlier ones ignore it"/>
  </sbe:message>
  <sbe:message name="FreshSnapshotWanted" id="62" description="Answered with the Number of a snapshot that was taken for the asker, once it is certified. 0 if none is worth the wait"/>
  <sbe:message name="ChainsWanted" id="63" description="Answered with the Numbers of the chain, as far as they are known">
    <field name="firstSequence" id="1" type="int64"/>
    <field name="lastSequence" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="NewestChunkWanted" id="64" description="Answered with a ChunkFound">
    <field name="afterSequence" id="1" type="int64"/>
    <field name="throughSequence" id="2" type="int64"/>
    <field name="ofMarketData" id="3" type="uint8"/>
  </sbe:message>
  <sbe:message name="ChunkPartWanted" id="65" description="Answered with a FilePart">
    <field name="throughSequence" id="1" type="int64"/>
    <field name="fromByte" id="2" type="int64"/>
    <field name="ofMarketData" id="3" type="uint8"/>
  </sbe:message>
  <sbe:message name="AvailabilityWanted" id="66" description="Answered with a SnapshotterState">
    <field name="lastMarker" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="NeededHistoryWanted" id="67" description="Answered with the Number of the record after which its archive needs the stream"/>
  <sbe:message name="GivenUpWanted" id="68" description="Answered with the Number of the record up to which its archive has deleted responses and reports for their age"/>
  <sbe:message name="KeepFromWanted" id="69" description="Answered with the Number of the second of running time from which all must be kept"/>
  <sbe:message name="Number" id="70">
    <field name="number" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="Numbers" id="71" description="The body is any number of int64"/>
  <sbe:message name="FilePart" id="72" description="The body is some bytes from there on, and none at the end of the file"/>
  <sbe:message name="ChunkFound" id="73">
    <field name="afterSequence" id="1" type="int64"/>
    <field name="throughSequence" id="2" type="int64"/>
    <field name="timelineId" id="3" type="int64"/>
    <field name="second" id="4" type="int64"/>
    <field name="bytes" id="5" type="int64" description="0 if there is none"/>
  </sbe:message>
  <sbe:message name="SnapshotterState" id="74" description="Neither is set while it loads or catches up">
    <field name="saving" id="1" type="uint8"/>
    <field name="serving" id="2" type="uint8"/>
  </sbe:message>
  <sbe:message name="QuestionDeclined" id="75" description="It has no answer, or does not know the question"/>

  <!-- With the output archive of a snapshotter. Answers come in the order of the questions, so it hangs up on any that it cannot read. -->
  <sbe:message name="ArchiveRead" id="80">
    <field name="checksum" id="1" type="int64" description="Of the next four fields"/>
    <field name="stream" id="2" type="int64"/>
    <field name="fromNumber" id="3" type="int64"/>
    <field name="producedBy" id="4" type="int64"/>
    <field name="maxMessages" id="5" type="int32"/>
  </sbe:message>
  <sbe:message name="ArchiveReply" id="81" description="The body is the messages, each after its length as a uint16">
    <field name="checksum" id="1" type="int64"/>
    <field name="number" id="2" type="int64"/>
    <field name="kind" id="3" type="uint8" description="See ArchiveAnswer. An unknown kind means that it cannot say"/>
    <field name="maxQuestions" id="4" type="uint16" description="How many may be unanswered, if that is over 32"/>
  </sbe:message>
</sbe:messageSchema>
