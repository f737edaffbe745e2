package replication

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
)

// tailReader reads a fenced log from whichever copy holds valid frames.
type tailReader struct {
	service *Service
	log     protocol.LogID

	mutex sync.Mutex // Guards the fields below while stream.Seal runs.
	// sources holds the copies in the order in which to try them.
	sources []protocol.CopyReport
	// unreadableOffsets holds, by node, an offset at which its copy is damaged.
	unreadableOffsets map[string]uint64
}

// bindCopies returns the read function for stream.Seal.
func (r *tailReader) bindCopies(ctx context.Context, copies []protocol.CopyReport) func(from, to uint64) nodelog.Entries {
	r.sources = copies
	r.preferSource(r.service.options.NodeID)
	return func(from, to uint64) nodelog.Entries {
		return nodelog.ReadEntries(func(offset uint64, _ int) ([]byte, error) { return r.readFrames(ctx, offset) }, from, to)
	}
}

func (r *tailReader) preferSource(node string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := slices.IndexFunc(r.sources, func(source protocol.CopyReport) bool { return source.Node == node }); index > 0 {
		r.sources = slices.Concat(r.sources[index:], r.sources[:index])
	}
}

func (r *tailReader) readFrames(ctx context.Context, offset uint64) ([]byte, error) {
	r.mutex.Lock()
	sources := r.sources
	r.mutex.Unlock()
	request := protocol.Message{Kind: protocol.KindRead, Log: r.log, Offset: offset}
	for _, source := range sources {
		if offset < source.Start || offset >= source.End {
			continue
		}
		replies, err := r.service.callNodes(ctx, []string{source.Node}, request, 2*protocol.SuspectTicks)
		if err != nil {
			return nil, err
		}
		reply, replied := replies[source.Node]
		if frames := selectValidFrames(reply.Frames, offset); len(frames) > 0 {
			r.preferSource(source.Node)
			return frames, nil
		}
		if replied {
			r.mutex.Lock()
			r.unreadableOffsets[source.Node] = offset
			r.mutex.Unlock()
		}
	}
	return nil, fmt.Errorf("no reachable copy of %s has a valid frame at offset %d", r.log, offset)
}

// excludeUnreadableFrames makes a damaged copy end at the damage, and so be behind its own proof.
func (r *tailReader) excludeUnreadableFrames(state protocol.Message) protocol.Message {
	if offset, found := r.unreadableOffsets[state.From]; found && offset < state.Synced {
		state.Proofs = state.Proofs.Merge(protocol.Proofs{{Node: state.From, Offset: state.Synced}})
		state.Synced = offset
	}
	return state
}

func selectValidFrames(frames []byte, offset uint64) []byte {
	validSize := 0
	for {
		_, size, err := logfile.DecodeFrame(frames[validSize:], offset+uint64(validSize))
		if err != nil {
			return frames[:validSize]
		}
		validSize += size
	}
}
