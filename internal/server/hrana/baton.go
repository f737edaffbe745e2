package hrana

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"strconv"
	"sync"
	"time"
)

const (
	serialBytes    = 8
	signatureBytes = 16
)

// streamTable holds the streams that are between requests.
//
// A baton is a serial number and its HMAC, which also covers the tenant and
// the access level. Resuming a stream removes its entry, so a baton works once.
type streamTable struct {
	timeout time.Duration
	key     []byte

	mutex      sync.Mutex
	lastSerial uint64
	streams    map[uint64]*stream // nil once closed
}

func newStreamTable(timeout time.Duration) *streamTable {
	return &streamTable{timeout: timeout, key: []byte(rand.Text()), streams: map[uint64]*stream{}}
}

func (t *streamTable) signSerial(serial uint64, target Target) []byte {
	baton := binary.BigEndian.AppendUint64(make([]byte, 0, serialBytes+sha256.Size), serial)
	signer := hmac.New(sha256.New, t.key)
	signer.Write(strconv.AppendBool(append(baton, target.Tenant[:]...), target.ReadOnly))
	return signer.Sum(baton)[:serialBytes+signatureBytes]
}

// suspendStream keeps suspended until its timeout and returns the baton that resumes it.
func (t *streamTable) suspendStream(suspended *stream, target Target) string {
	t.mutex.Lock()
	t.lastSerial++
	serial, isClosed := t.lastSerial, t.streams == nil
	if !isClosed {
		t.streams[serial] = suspended
		suspended.expiry = time.AfterFunc(t.timeout, func() {
			if expired := t.takeStream(serial); expired != nil {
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

func (t *streamTable) resumeStream(baton string, target Target) (*stream, error) {
	decoded, err := base64.RawURLEncoding.DecodeString(baton)
	if err != nil || len(decoded) < serialBytes || !hmac.Equal(decoded, t.signSerial(binary.BigEndian.Uint64(decoded), target)) {
		return nil, newProtocolError(codeStreamExpired,
			"the baton is not valid for this database and token, or the database has moved or restarted; open a new stream")
	}
	resumed := t.takeStream(binary.BigEndian.Uint64(decoded))
	if resumed == nil {
		return nil, newProtocolError(codeStreamExpired, "the baton was already used, or its stream expired after %s without a request", t.timeout)
	}
	return resumed, nil
}

func (t *streamTable) takeStream(serial uint64) *stream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	taken := t.streams[serial]
	if taken != nil {
		taken.expiry.Stop()
		delete(t.streams, serial)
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
