package hrana

import (
	"encoding/base64"
	"encoding/binary"
	"strconv"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// BatonID identifies a baton. It is the id of the issuing process, followed by a random secret.
type BatonID [processIDBytes + 16]byte

const (
	processIDBytes = 8
	checksumBytes  = 8
)

// streamKind is what a stream holds between two requests. It is the first byte of a baton.
type streamKind byte

const (
	// streamAttached has state that only its session can hold, such as a temporary table or stored SQL.
	streamAttached streamKind = 0
	// streamFailed has lost such state, or a transaction.
	streamFailed streamKind = 0x20
	// streamPortable has all its state in the baton, so it survives idling, a move and a restart.
	streamPortable      streamKind = 0x40
	streamInTransaction streamKind = 0x80
)

// baton continues a stream, once. Its id is secret, and its unsigned fields affect only the client's own stream.
type baton struct {
	kind streamKind
	id   BatonID
	// issuer is a node id, and state that of the session. Only streamPortable has them.
	issuer string
	state  []byte
	// signedSender is a result of signSender. Only streamInTransaction over HTTP has it, and decodeBaton skips it.
	signedSender []byte
}

func (b baton) encode(scope streamScope) string {
	data := append(append(make([]byte, 0, 128), byte(b.kind)), b.id[:]...)
	if b.kind == streamPortable {
		data = append(append(chain.AppendUvarints(data, uint64(len(b.issuer))), b.issuer...), b.state...)
	}
	data = append(data, b.signedSender...)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(data, computeBatonChecksum(data, scope)))
}

func computeBatonChecksum(data []byte, scope streamScope) uint64 {
	return xxh3.HashSeed(data, xxh3.Hash(strconv.AppendBool(scope.tenant[:], scope.isReadOnly)))
}

var errMalformedBaton = newProtocolError(codeStreamExpired, "the baton is malformed; open a new stream")

func decodeBaton(text string, scope streamScope) (baton, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) < len(BatonID{}) {
		return baton{}, errMalformedBaton
	}
	data, checksum := data[:len(data)-checksumBytes], binary.BigEndian.Uint64(data[len(data)-checksumBytes:])
	if checksum != computeBatonChecksum(data, scope) {
		// It is for another database or token, or from an earlier release. This bit selects the error code.
		return baton{kind: streamKind(data[0]) & streamInTransaction}, nil
	}
	decoded := baton{kind: streamKind(data[0])}
	decoder := chain.NewDecoder(data[1+copy(decoded.id[:], data[1:]):])
	if decoded.kind == streamPortable {
		decoded.issuer = string(decoder.ReadBytes(decoder.ReadCount(1)))
		decoded.state = decoder.ReadBytes(decoder.Len())
	}
	if decoder.Err() != nil {
		return baton{}, errMalformedBaton
	}
	return decoded, nil
}

// inspectBaton describes a baton that answered a Message. Such a one has an id only if the owner keeps a session.
func inspectBaton(text string) (kind streamKind, hasSession bool) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) <= len(BatonID{}) {
		return streamPortable, false
	}
	return streamKind(data[0]), BatonID(data[1:]) != BatonID{}
}

// newStaleBatonError uses STREAM_EXPIRED, on which clients repeat their transaction, only if nothing can have committed.
func newStaleBatonError(mayHaveCommitted bool, reason string) error {
	if mayHaveCommitted {
		return failure.Errorf(failure.OutcomeUnknown,
			"%s; this request did not run, but an earlier one with the same baton may have committed", reason)
	}
	return newProtocolError(codeStreamExpired, "%s; open a new stream", reason)
}
