package hrana

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// The memory of a stream with its session, and of an entry of its stored SQL without the text.
const (
	streamBytes    = 2 << 10
	storedSQLBytes = 64
)

// stream is an engine session and its stored SQL. One request uses it at a time.
type stream struct {
	sqlStore
	session   *engine.Session
	ownership *engine.Ownership
	origin    batonOrigin // of the baton that continues the stream
	scope     streamScope
	owner     resource.Owner
	isClosed  bool
	memory    *resource.Reservation // nil until the stream outlives a request
	expiry    *time.Timer           // runs while the stream waits for its next request
	// entryDelivery is that of the last request. ownerDelivery has its position in the FailureLog of this node.
	entryDelivery, ownerDelivery Delivery
}

// streamScope is the database and the access with which a stream was opened.
type streamScope struct {
	tenant     chain.TenantID
	isReadOnly bool
}

func (t Target) getScope() streamScope { return streamScope{t.Tenant, t.ReadOnly} }

func newStream(ctx context.Context, target Target) (*stream, error) {
	session, err := target.OpenSession(ctx)
	if err != nil {
		return nil, err
	}
	opened := &stream{session: session, ownership: target.Ownership, scope: target.getScope(), owner: target.Owner}
	if opened.ownership == nil {
		opened.ownership = new(engine.Ownership)
	}
	opened.ownership.RecordOpen(session)
	return opened, nil
}

func (s *stream) getOrigin() batonOrigin {
	return batonOrigin{ownership: s.ownership, txid: s.session.GetConfirmedTxid(), owner: s.owner}
}

func (s *stream) close() {
	s.isClosed = true
	s.session.Close()
	s.memory.Release()
}

// recordMemory charges what the stream keeps after its request. It cannot refuse, because the request
// may have committed. The request's own charge has covered the growth.
func (s *stream) recordMemory(pool *resource.Pool) {
	if s.memory == nil {
		s.memory = pool.NewReservation(s.owner)
	}
	s.memory.ForceResize(streamBytes + s.measureMemory())
}
