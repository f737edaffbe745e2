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

// Delivery describes where a request over HTTP entered the cluster, and so where its response leaves.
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

// Failure is a request that may belong to a transaction. The zero Failure is none.
type Failure struct {
	Key FailureKey
	// Boundary is not zero, and NeedsRollback is set. Release 0.4 tells kinds of failures apart by them.
	Boundary      uint8
	NeedsRollback bool
	// Sender is that of the request's Delivery.
	Sender uint64
}

// NewFailure returns the Failure of a request that belongs to a stream of key.
func NewFailure(key FailureKey) Failure { return Failure{Key: key, Boundary: 7, NeedsRollback: true} }

// FailureQuery asks for the failures that followed the delivery of a baton.
type FailureQuery struct {
	Delivery Delivery
	Baton    uint64
}

type loggedFailure struct {
	position uint64
	sender   uint64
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
	l.failures.Add(failed.Key, loggedFailure{position: l.position.Add(1), sender: cmp.Or(logged.sender, failed.Sender)})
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
	if query.Delivery.Process != l.process || l.isClosed.Load() || l.hasFailure(query) {
		return NewFailure(FailureKey{})
	}
	return Failure{}
}

func (l *FailureLog) hasFailure(query FailureQuery) bool {
	delivery := query.Delivery
	if l.position.Load() == delivery.Position {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, key := range []FailureKey{
		{Baton: query.Baton}, {Client: delivery.Client}, {Connection: delivery.Connection},
		{Connection: delivery.Connection, Client: delivery.Client},
	} {
		if logged, _ := l.failures.Peek(key); logged.position > delivery.Position {
			return true
		}
	}
	return l.evictedPositions[delivery.Sender] > delivery.Position
}

// recordDelivery keeps the delivery of a request on current, for hasFailedRequest at the next one.
func (s *Server) recordDelivery(current *stream, delivery Delivery) {
	current.entryDelivery, current.ownerDelivery = delivery, s.Failures.BeginDelivery(0, delivery.Client)
	current.ownerDelivery.Sender = delivery.Sender
}

// hasFailedRequest reports whether another request with baton may have failed in a transaction.
// baton has resumed the stream, in a request with the Delivery next.
func (s *Server) hasFailedRequest(ctx context.Context, resumed *stream, baton string, next Delivery) bool {
	if kind, _ := inspectBaton(baton); kind != streamInTransaction {
		return false
	}
	query := FailureQuery{Delivery: resumed.entryDelivery, Baton: xxh3.HashString(baton)}
	switch previous := query.Delivery; {
	case s.Failures.hasFailure(FailureQuery{Delivery: resumed.ownerDelivery, Baton: query.Baton}):
		return true
	case previous.Process == next.Process && previous.Position == next.Position:
		return false
	case previous.Process == s.Failures.process:
		return s.Failures.AnswerQuery(query) != Failure{}
	}
	answer, err := s.options.QueryEntryNode(ctx, query)
	return err != nil || answer != Failure{}
}
