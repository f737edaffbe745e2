package hrana

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strconv"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"bilberry.dev/bilberry/internal/base/failure"
)

const (
	serialBytes    = 8
	signatureBytes = 16
	// inTransactionBit is set in the serial of a stream with an open transaction. A node that cannot verify the
	// signature still reads it, but only to choose an error code.
	inTransactionBit = 1 << 63
	// maxExpiredSerials bounds the record of expired batons. A forgotten one counts as used.
	maxExpiredSerials = 1 << 16
)

// streamTable holds the streams that are between requests.
//
// A baton is a serial number and its HMAC, which also covers the tenant and
// the access level. Resuming a stream removes its entry, so a baton works once.
type streamTable struct {
	timeout time.Duration
	key     []byte
	// expiredSerials holds the batons that are known to have expired without being used.
	expiredSerials *lru.Cache[uint64, struct{}]

	mutex      sync.Mutex
	lastSerial uint64
	streams    map[uint64]*stream // nil once closed
}

func newStreamTable(timeout time.Duration) *streamTable {
	expiredSerials, _ := lru.New[uint64, struct{}](maxExpiredSerials) // fails only for a size below 1
	return &streamTable{
		timeout: timeout, key: []byte(rand.Text()), expiredSerials: expiredSerials, streams: map[uint64]*stream{},
	}
}

func (t *streamTable) signSerial(serial uint64, target Target) []byte {
	baton := binary.BigEndian.AppendUint64(make([]byte, 0, serialBytes+sha256.Size), serial)
	signer := hmac.New(sha256.New, t.key)
	signer.Write(strconv.AppendBool(append(baton, target.Tenant[:]...), target.ReadOnly))
	return signer.Sum(baton)[:serialBytes+signatureBytes]
}

// suspendStream keeps suspended until its timeout and returns the baton that resumes it.
func (t *streamTable) suspendStream(suspended *stream, target Target) string {
	inTransaction := !suspended.session.IsAutocommit()
	t.mutex.Lock()
	t.lastSerial++
	serial, isClosed := t.lastSerial, t.streams == nil
	if inTransaction {
		serial |= inTransactionBit
	}
	if !isClosed {
		t.streams[serial] = suspended
		suspended.expiry = time.AfterFunc(t.timeout, func() {
			if expired := t.takeStream(serial, true); expired != nil {
				expired.close()
			}
		})
	}
	t.mutex.Unlock()
	if isClosed {
		suspended.close()
	}
	return base64.RawURLEncoding.EncodeToString(t.signSerial(serial, target))
}

// resumeStream takes the stream of body's baton.
func (t *streamTable) resumeStream(body *requestBody, target Target) (*stream, error) {
	decoded, err := base64.RawURLEncoding.DecodeString(body.baton)
	if err != nil || len(decoded) < serialBytes+signatureBytes {
		return nil, newProtocolError(codeStreamExpired, "the baton is malformed; open a new stream")
	}
	serial := binary.BigEndian.Uint64(decoded)
	inTransaction := serial&inTransactionBit != 0
	if !hmac.Equal(decoded, t.signSerial(serial, target)) {
		return nil, newStaleBatonError(!target.ReadOnly && body.mayHaveCommitted(inTransaction),
			"the database has moved or restarted, or the baton is not valid for this database and token")
	}
	if resumed := t.takeStream(serial, false); resumed != nil {
		return resumed, nil
	}
	if t.expiredSerials.Contains(serial) {
		return nil, newStaleBatonError(false, fmt.Sprintf("the stream expired after %s without a request", t.timeout))
	}
	// The request that used the baton may have ended the transaction, whatever this one contains.
	return nil, newStaleBatonError(!target.ReadOnly && (inTransaction || body.mayHaveCommitted(false)),
		"the baton was already used")
}

// newStaleBatonError uses STREAM_EXPIRED, on which clients repeat their transaction, only if nothing can have committed.
func newStaleBatonError(mayHaveCommitted bool, reason string) error {
	if mayHaveCommitted {
		return failure.Errorf(failure.OutcomeUnknown,
			"%s; this request did not run, but an earlier one with the same baton may have committed", reason)
	}
	return newProtocolError(codeStreamExpired, "%s; open a new stream", reason)
}

func (t *streamTable) takeStream(serial uint64, isExpired bool) *stream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	taken := t.streams[serial]
	if taken != nil {
		taken.expiry.Stop()
		delete(t.streams, serial)
		if isExpired {
			t.expiredSerials.Add(serial, struct{}{})
		}
	}
	return taken
}

func (t *streamTable) countStreams() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.streams)
}

func (t *streamTable) close() {
	t.mutex.Lock()
	streams := t.streams
	t.streams = nil
	t.mutex.Unlock()
	for _, suspended := range streams {
		suspended.expiry.Stop()
		suspended.close()
	}
}
