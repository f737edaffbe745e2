package hrana

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/zeebo/xxh3"
)

// A client that gets an HTTP error, or no response, keeps a baton that has no mark. So each process logs the requests
// that it has failed. Before a transaction continues, its owner searches its own log and that of the process that
// delivered the baton. If that process has stopped or does not answer, it may have missed a request.

const maxLoggedFailures = 1 << 15

// unreadEnd stands for a request whose statements no node has seen. Only an end may follow it.
var unreadEnd = refusedEnd{refused: boundaryUnread}

// Delivery describes where a request over HTTP entered the cluster, and so where its response leaves.
// It is zero if an earlier release has forwarded the request.
type Delivery struct {
	Node, URL string
	// Process identifies the FailureLog of the entry node, and Position is its length before the request was routed.
	Process, Position uint64
	// Connection is unique within Process. Client is a digest of the database's name and the token.
	Connection, Client uint64
	// Sender is a digest of the tenant and access level of the token, or 0 if that has no valid signature.
	Sender uint64
}

// FailureKey selects the streams to which a failed request may belong. A zero field matches every stream.
type FailureKey struct {
	// Baton is a digest. If it is set, the other fields are zero.
	Baton              uint64
	Connection, Client uint64
}

// Failure is a request that may have been meant to end a transaction. The zero Failure is none.
type Failure struct {
	Key      FailureKey
	Boundary boundary
	Digest   uint64
	// NeedsRollback is refusedEnd.needsRollback.
	NeedsRollback bool
	// Sender is that of the request's Delivery.
	Sender uint64
}

// NewUnreadFailure returns the Failure of a request whose statements are unknown.
func NewUnreadFailure(key FailureKey) Failure { return unreadEnd.toFailure(key) }

func (r refusedEnd) toFailure(key FailureKey) Failure {
	if !r.isPending() {
		return Failure{}
	}
	return Failure{Key: key, Boundary: r.refused, Digest: r.digest, NeedsRollback: r.needsRollback}
}

func (f Failure) getRefusedEnd() refusedEnd {
	return refusedEnd{refused: f.Boundary, digest: f.Digest, needsRollback: f.NeedsRollback}
}

// FailureQuery asks for the failures that followed the delivery of a baton.
type FailureQuery struct {
	Delivery Delivery
	Baton    uint64
}

type loggedFailure struct {
	position uint64
	sender   uint64
	end      refusedEnd
}

// FailureLog holds the latest failures of one process. It is safe for concurrent use.
type FailureLog struct {
	process  uint64
	position atomic.Uint64
	isClosed atomic.Bool

	mutex    sync.Mutex
	failures *simplelru.LRU[FailureKey, loggedFailure]
	// evictedPositions has the latest failure that the log no longer holds, by sender, so that none can stop another's transactions.
	evictedPositions map[uint64]uint64
}

func newFailureLog() *FailureLog {
	l := &FailureLog{process: rand.Uint64() | 1, evictedPositions: map[uint64]uint64{}}
	// It fails only for a size below 1.
	l.failures, _ = simplelru.NewLRU(maxLoggedFailures, func(_ FailureKey, evicted loggedFailure) {
		l.evictedPositions[evicted.sender] = evicted.position
	})
	return l
}

// Record adds failed to the log.
func (l *FailureLog) Record(failed Failure) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	logged, _ := l.failures.Peek(failed.Key)
	l.failures.Add(failed.Key, loggedFailure{
		position: l.position.Add(1), sender: cmp.Or(logged.sender, failed.Sender), end: logged.end.merge(failed.getRefusedEnd()),
	})
}

// Close must precede the closing of the node's listener, after which any request can fail unseen.
func (l *FailureLog) Close() { l.isClosed.Store(true) }

// BeginDelivery returns a Delivery without the node's address.
func (l *FailureLog) BeginDelivery(connection, client uint64) Delivery {
	if l.isClosed.Load() {
		l.position.Add(1) // An unchanged position would prove that no request has failed.
	}
	return Delivery{Process: l.process, Position: l.position.Load(), Connection: connection, Client: client}
}

// AnswerQuery runs on the node of query.Delivery.
func (l *FailureLog) AnswerQuery(query FailureQuery) Failure {
	if query.Delivery.Process != l.process || l.isClosed.Load() {
		return NewUnreadFailure(FailureKey{})
	}
	return l.findFailures(query).toFailure(FailureKey{})
}

func (l *FailureLog) findFailures(query FailureQuery) (found refusedEnd) {
	delivery := query.Delivery
	if l.position.Load() == delivery.Position {
		return found
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, key := range []FailureKey{
		{Baton: query.Baton}, {Client: delivery.Client}, {Connection: delivery.Connection},
		{Connection: delivery.Connection, Client: delivery.Client},
	} {
		if logged, _ := l.failures.Peek(key); logged.position > delivery.Position {
			found = found.merge(logged.end)
		}
	}
	if l.evictedPositions[delivery.Sender] > delivery.Position {
		return found.merge(unreadEnd)
	}
	return found
}

// applyFailures sets body.refusedEnd before body runs on current, and records delivery for the next request.
func (s *Server) applyFailures(ctx context.Context, current *stream, body *requestBody, format Format, delivery Delivery) {
	body.refusedEnd = body.refusedEnd.merge(s.findFailedEnd(ctx, current, body.baton, delivery))
	if body.refusedEnd.isRepeatedBy(body.data, format) {
		body.refusedEnd = refusedEnd{}
	}
	current.entryDelivery, current.ownerDelivery = delivery, s.Failures.BeginDelivery(0, delivery.Client)
	current.ownerDelivery.Sender = delivery.Sender
}

// findFailedEnd returns the mark that baton lacks. baton has resumed the stream, in a request with the Delivery next.
func (s *Server) findFailedEnd(ctx context.Context, resumed *stream, baton string, next Delivery) refusedEnd {
	if kind, _ := inspectBaton(baton); kind != streamInTransaction {
		return refusedEnd{}
	}
	query := FailureQuery{Delivery: resumed.entryDelivery, Baton: xxh3.HashString(baton)}
	found := s.Failures.findFailures(FailureQuery{Delivery: resumed.ownerDelivery, Baton: query.Baton})
	switch previous := query.Delivery; {
	case previous.Process == 0, previous.Process == next.Process && previous.Position == next.Position:
		return found
	case previous.Process == s.Failures.process:
		return found.merge(s.Failures.AnswerQuery(query).getRefusedEnd())
	}
	answer, err := s.options.QueryEntryNode(ctx, query)
	if err != nil {
		return found.merge(unreadEnd)
	}
	return found.merge(answer.getRefusedEnd())
}
