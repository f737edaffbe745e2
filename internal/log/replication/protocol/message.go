package protocol

import (
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
)

// SuspectTicks is the number of ticks in one suspect timeout.
const SuspectTicks = 20

// LogID identifies the log of one stream epoch. Its owner is Stream.Node.
type LogID struct {
	Stream chain.StreamID
	Epoch  uint64
}

// String returns the stream and the epoch.
func (id LogID) String() string { return fmt.Sprintf("stream %s epoch %d", id.Stream, id.Epoch) }

// Kind is the type of a Message.
type Kind byte

// The message kinds.
const (
	KindAppend Kind = iota + 1 // Leader to copy: Frames at Offset, or a heartbeat without frames.
	KindStatus                 // Reply to KindAppend, also sent after each fsync.
	KindQuery                  // Requests KindState and changes nothing.
	KindFence                  // Fences the copy, then requests KindState.
	KindState                  // Reply to KindQuery and KindFence.
	KindRead                   // Requests the frames at Offset.
	KindFrames                 // Reply to KindRead; without frames if the read failed.
	KindSealed                 // States that the index records the epoch's seal.
)

// Flags is a set of Boolean message fields.
type Flags uint32

// The message flags.
const (
	FlagPresent  Flags = 1 << iota // The copy exists on disk.
	FlagFenced                     // The copy accepts no more frames.
	FlagGap                        // The Offset of a KindAppend was above the copy's end.
	FlagVerified                   // The copy cannot have been rolled back without its Proofs showing it.
	FlagAlive                      // The sender is the working leader, or recently received a message from it.
	FlagLeaving                    // The sender of a KindStatus asks not to be a member.
	FlagReleased                   // The leader states in a KindState that its receiver may stop.
	FlagFull                       // The sender of a KindStatus asks for no more frames.
	flagTime                       // The encoding has Time before Frames.
)

// When returns f if condition is true, and no flags otherwise.
func (f Flags) When(condition bool) Flags {
	if condition {
		return f
	}
	return 0
}

// Message is a request or a reply. Its slices are immutable.
type Message struct {
	Kind     Kind
	Flags    Flags
	From, To string
	Log      LogID
	// Request identifies the requesting state machine and Round orders its requests. Replies echo both.
	Request, Round uint64
	// LoadID is a nonzero random number that changes whenever the copy is loaded from disk.
	LoadID uint64
	// Start is the lowest offset that a copy needs (KindAppend) or holds (KindState).
	// In a KindFrames without frames, it is the next offset that the copy holds, or zero.
	Start uint64
	// Offset is the position of Frames, or the end of the received frames (KindStatus).
	// In the leader's KindState it has the meaning of Synced in KindAppend.
	Offset uint64
	// Synced is the end of the copy's fsynced frames. In KindAppend it is the number
	// of bytes below Start that the copy should keep, since their pieces are not compacted.
	// In KindRead it is the number of bytes that the sender needs, or zero. The reply may have more or fewer.
	Synced uint64
	Proofs Proofs
	// Time, in KindAppend, KindStatus and the reply to KindFence, is the time of the sender, or zero.
	Time chain.Time
	// Frames, in the reply to KindFence, is what the sender knows of the owner's clock, or empty.
	Frames []byte
}

// Has reports whether flag is set.
func (m Message) Has(flag Flags) bool { return m.Flags&flag != 0 }

// NewReply returns a reply to m.
func (m Message) NewReply(kind Kind, flags Flags) Message {
	return Message{Kind: kind, Flags: flags, From: m.To, To: m.From, Log: m.Log, Request: m.Request, Round: m.Round}
}

// Proof states that Node once had the log fsynced up to Offset.
type Proof struct {
	Node   string
	Offset uint64
}

// Proofs is an immutable list with at most one Proof per node.
type Proofs []Proof

// FindOffset returns the proven offset of node, or 0.
func (p Proofs) FindOffset(node string) uint64 {
	if index := p.findIndex(node); index >= 0 {
		return p[index].Offset
	}
	return 0
}

func (p Proofs) findIndex(node string) int {
	return slices.IndexFunc(p, func(proof Proof) bool { return proof.Node == node })
}

// Merge returns the higher offset of each node in p or other.
func (p Proofs) Merge(other Proofs) Proofs {
	merged := slices.Clone(p)
	for _, proof := range other {
		if index := merged.findIndex(proof.Node); index >= 0 {
			merged[index].Offset = max(merged[index].Offset, proof.Offset)
		} else {
			merged = append(merged, proof)
		}
	}
	return merged
}

// EpochState is what a read of the stream index shows about one epoch.
type EpochState int

// The epoch states, in the order in which an epoch passes through them.
const (
	EpochUnknown EpochState = iota // The read failed.
	EpochUnopened
	EpochOpen
	EpochRecovering
	EpochSealed
)
