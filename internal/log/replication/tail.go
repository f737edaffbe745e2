package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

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
	damage  protocol.DamageOffsets
}

// errCopiesDamaged reports a new entry in tailReader.damage, so that the copies must be assessed again.
var errCopiesDamaged = errors.New("every copy that reaches the offset is damaged there")

func newTailReader(s *Service, log protocol.LogID) *tailReader {
	return &tailReader{service: s, log: log, damage: protocol.DamageOffsets{}}
}

// bindCopies returns the read function for stream.Seal.
func (r *tailReader) bindCopies(ctx context.Context, copies []protocol.CopyReport) func(from, to uint64) nodelog.Entries {
	r.sources = copies
	r.preferSource(r.service.options.NodeID)
	return func(from, to uint64) nodelog.Entries {
		return nodelog.ReadEntries(func(offset uint64, byteCount int) ([]byte, error) {
			return r.readFrames(ctx, offset, byteCount)
		}, from, to)
	}
}

// preferSource makes node the first source after this node's own copy, from which a read costs no round trip.
func (r *tailReader) preferSource(node string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, preferred := range []string{node, r.service.options.NodeID} {
		if index := slices.IndexFunc(r.sources, func(source protocol.CopyReport) bool { return source.Node == preferred }); index > 0 {
			r.sources = slices.Concat(r.sources[index:index+1], r.sources[:index], r.sources[index+1:])
		}
	}
}

func (r *tailReader) readFrames(ctx context.Context, offset uint64, byteCount int) ([]byte, error) {
	r.mutex.Lock()
	sources := r.sources
	r.mutex.Unlock()
	var silentNodes []string
	for _, source := range sources {
		// A copy may still have frames below its Start, which a rolled-back index needs again.
		if offset >= source.End {
			continue
		}
		frames, replied := r.service.readRemoteFrames(ctx, source.Node, r.log, offset, byteCount)
		if len(frames) > 0 {
			r.preferSource(source.Node)
			return frames, nil
		}
		if !replied {
			silentNodes = append(silentNodes, source.Node)
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(silentNodes) == 0 && r.damage.Record(sources, offset) {
		return nil, fmt.Errorf("read %s at offset %d: %w", r.log, offset, errCopiesDamaged)
	}
	return nil, fmt.Errorf("no copy of %s supplied the frame at offset %d; nodes without a reply: %q", r.log, offset, silentNodes)
}
