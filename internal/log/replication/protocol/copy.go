package protocol

// Metadata is the persistent state of a replica copy apart from its frames.
type Metadata struct {
	Log LogID
	// Base is the offset at which the copy's log file was created.
	Base   uint64
	Fenced bool
	Proofs Proofs
}

// DiskWork is one batch of writes. The driver performs them in field order, then fsyncs.
type DiskWork struct {
	// TrimBefore comes first, so that a full disk regains space.
	TrimBefore uint64
	// Metadata, if not nil, atomically replaces the stored metadata.
	Metadata *Metadata
	// Reset replaces the log file by an empty one at Metadata.Base.
	Reset  bool
	Frames [][]byte

	end uint64
}

// Copy is a replica's copy of one log, from one load from disk until the next.
type Copy struct {
	metadata           Metadata
	loadID             uint64
	start, end, synced uint64

	created  bool // The copy is on disk or queued to be.
	present  bool // The copy is on disk.
	verified bool
	failed   bool

	queued        DiskWork
	metadataDirty bool
	writing       bool

	lastAppend    Message
	fenceRequests []Message
}

// NewCopy returns a copy that does not exist on disk.
func NewCopy(log LogID, loadID uint64) *Copy {
	return &Copy{metadata: Metadata{Log: log}, loadID: loadID}
}

// LoadCopy returns a copy whose frames from start to end are fsynced.
func LoadCopy(metadata Metadata, start, end, loadID uint64) *Copy {
	return &Copy{metadata: metadata, loadID: loadID, start: start, end: end, synced: end, created: true, present: true}
}

// NeedsReload reports whether a write failed and the driver should load the copy from disk again.
func (c *Copy) NeedsReload() bool { return c.failed && !c.metadata.Fenced }

// GetStart returns the offset below which the frames are released.
func (c *Copy) GetStart() uint64 { return c.start }

// GetEnd returns the end of the received frames.
func (c *Copy) GetEnd() uint64 { return c.end }

// GetRetainedBytes returns the size of the frames that are not released.
func (c *Copy) GetRetainedBytes() uint64 { return c.end - min(c.start, c.end) }

// ReceiveAppend handles KindAppend. Heartbeats and new rounds are answered without waiting for the disk.
func (c *Copy) ReceiveAppend(request Message) []Message {
	replyNow := len(request.Frames) == 0 || request.Round != c.lastAppend.Round
	c.lastAppend = request
	c.lastAppend.Frames = nil
	if c.metadata.Fenced || request.LoadID != c.loadID {
		return []Message{c.buildReply(request, KindStatus, 0)}
	}
	c.recordProofs(request)
	hasGap := !c.failed && !c.queueFrames(request)
	if hasGap || replyNow {
		return []Message{c.buildReply(request, KindStatus, FlagGap.When(hasGap))}
	}
	return nil
}

// recordProofs keeps the leader's proofs. Because request names this
// load, they cover every acknowledgement of earlier loads.
func (c *Copy) recordProofs(request Message) {
	c.metadata.Proofs = c.metadata.Proofs.Merge(request.Proofs)
	if !c.verified && c.metadata.Proofs.FindOffset(request.To) > c.synced {
		c.metadataDirty = true
	}
	c.verified = true
}

// queueFrames returns false if request.Offset is above the copy's end.
func (c *Copy) queueFrames(request Message) bool {
	if !c.created || c.end < request.Start {
		c.created, c.metadataDirty = true, true
		c.metadata.Base, c.start, c.end = request.Start, request.Start, request.Start
		c.queued = DiskWork{TrimBefore: request.Start, Reset: true}
	}
	c.Release(request.Start)
	if request.Offset > c.end {
		return false
	}
	if overlap := c.end - request.Offset; overlap < uint64(len(request.Frames)) {
		c.queued.Frames = append(c.queued.Frames, request.Frames[overlap:])
		c.end = request.Offset + uint64(len(request.Frames))
	}
	return true
}

// Release discards the frames below offset, which the stream index covers.
func (c *Copy) Release(offset uint64) {
	if offset = min(offset, c.end); offset > c.start {
		c.start, c.queued.TrimBefore = offset, offset
	}
}

// ReceiveFence handles KindFence. The reply waits for the fsync of the fence and of all received frames.
func (c *Copy) ReceiveFence(request Message) []Message {
	if !c.metadata.Fenced {
		c.metadata.Fenced, c.metadataDirty = true, c.created
	}
	for index, waiting := range c.fenceRequests {
		if waiting.Request == request.Request {
			c.fenceRequests[index] = request
			return nil
		}
	}
	c.fenceRequests = append(c.fenceRequests, request)
	return c.answerFenceRequests()
}

// ReceiveQuery handles KindQuery. ownerAlive is the result of Watcher.IsOwnerAlive.
func (c *Copy) ReceiveQuery(request Message, ownerAlive bool) Message {
	return c.buildReply(request, KindState, FlagAlive.When(ownerAlive && !c.metadata.Fenced))
}

func (c *Copy) hasWork() bool {
	return !c.failed && (c.metadataDirty || len(c.queued.Frames) > 0 || c.queued.TrimBefore > 0)
}

// TakeWork returns the queued writes, unless a batch is in progress. CompleteWork must follow.
func (c *Copy) TakeWork() (DiskWork, bool) {
	if c.writing || !c.hasWork() {
		return DiskWork{}, false
	}
	work := c.queued
	work.end = c.end
	if c.metadataDirty {
		metadata := c.metadata
		work.Metadata = &metadata
	}
	c.queued, c.metadataDirty, c.writing = DiskWork{}, false, true
	return work, true
}

// CompleteWork records the result of work. After a failure the copy accepts no
// frames, but can still be fenced: a fence that exists only in memory ends with
// the load ID, and the leader validates every new load ID.
func (c *Copy) CompleteWork(work DiskWork, succeeded bool) []Message {
	c.writing = false
	if succeeded {
		c.present, c.synced = true, work.end
	} else {
		c.failed, c.end, c.queued = true, c.synced, DiskWork{}
	}
	replies := c.answerFenceRequests()
	if c.lastAppend.Kind == KindAppend {
		replies = append(replies, c.buildReply(c.lastAppend, KindStatus, 0))
	}
	return replies
}

func (c *Copy) answerFenceRequests() []Message {
	if c.writing || c.hasWork() {
		return nil
	}
	var replies []Message
	for _, request := range c.fenceRequests {
		replies = append(replies, c.buildReply(request, KindState, 0))
	}
	c.fenceRequests = nil
	return replies
}

func (c *Copy) buildReply(request Message, kind Kind, flags Flags) Message {
	flags |= FlagPresent.When(c.present) | FlagFenced.When(c.metadata.Fenced) | FlagVerified.When(c.verified)
	reply := request.NewReply(kind, flags)
	reply.LoadID, reply.Start, reply.Offset, reply.Synced = c.loadID, c.start, c.end, c.synced
	if kind == KindState {
		reply.Proofs = c.metadata.Proofs
	}
	return reply
}
