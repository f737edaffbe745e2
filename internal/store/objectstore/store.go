// Package objectstore is the contract with the object store, its S3
// implementation, and the retry and hedging layers around it.
package objectstore

import (
	"context"
	"errors"
	"iter"
	"time"
)

var (
	// ErrNotFound reports that no object exists at the key.
	ErrNotFound = errors.New("object not found")
	// ErrPreconditionFailed reports that the condition of a Put did not hold.
	ErrPreconditionFailed = errors.New("precondition failed")
	// ErrInvalidRange reports that the object ends before the requested range does.
	ErrInvalidRange = errors.New("range exceeds the object size")
	// ErrUnreadable reports that reads of one object keep failing while the store answers other
	// requests, or that the object is archived. Its content is unknown: it may be intact, and become
	// readable again. The error has code failure.Unavailable unless ClassifyReadError converted it.
	ErrUnreadable = errors.New("object is unreadable")
)

// MaxObjectSize is the largest object that a Client writes or reads whole.
const MaxObjectSize = 1 << 30

// UnknownETag is the PutOptions.IfMatch that replaces an object whose metadata is unreadable, which makes
// the store fail every condition. The request has no condition, so a late one can replace a newer object.
const UnknownETag = "unknown"

// PutOptions holds the condition and urgency of a Put. The zero value suits a key
// that has one writer: repeating such a Put is safe and replaces a torn object.
type PutOptions struct {
	// IfAbsent makes the Put create-only.
	IfAbsent bool
	// IfMatch, if not empty, is the ETag that the current object must have.
	IfMatch string
	// KeepTorn stops a create-only Put from replacing a truncated copy of data that it
	// finds after a failed attempt. Set it if that could be another writer's torn write.
	KeepTorn bool
	// HedgeAfter, if positive, starts a second identical request after this delay, and two more soon after it.
	HedgeAfter time.Duration
	// Deadline, if not nil, is called for each request. The store applies it only if its own clock has not passed
	// the result on arrival. Otherwise, and perhaps up to a second earlier, the Put fails with ErrDeadlineRefused.
	Deadline func() time.Time
	// PrecedesReply is set on copies of a register that are written at once, and after which no other write is awaited.
	PrecedesReply bool
}

// Object is the content of an object and the ETag of that content.
type Object struct {
	Data []byte
	ETag string
}

// ObjectInfo describes an object without its content.
type ObjectInfo struct {
	Key          string
	Size         int64
	ETag         string
	LastModified time.Time
}

// Store is a bucket prefix. Keys are relative to that prefix.
type Store interface {
	// Put returns the new ETag only once the store has confirmed the whole of data.
	// After any other result the write may still be applied.
	Put(ctx context.Context, key string, data []byte, options PutOptions) (etag string, err error)
	// Get returns the whole object. The caller validates its content.
	Get(ctx context.Context, key string) (Object, error)
	// ReadRange fills buffer with the bytes at offset. The caller validates them.
	ReadRange(ctx context.Context, key string, offset int64, buffer []byte) error
	// Head returns the object's size and ETag.
	Head(ctx context.Context, key string) (ObjectInfo, error)
	// List yields the keys under prefix that sort after startAfter, in order.
	// The result may be stale or incomplete.
	List(ctx context.Context, prefix, startAfter string) iter.Seq2[ObjectInfo, error]
	// Delete removes any number of keys. An absent key is not an error.
	Delete(ctx context.Context, keys ...string) error
	// CheckChecksums reports whether the store refuses an upload with a wrong checksum.
	// Until it has reported that, every Put reads its object back.
	CheckChecksums(ctx context.Context) (isValidated bool, err error)
	// BucketKey returns key relative to the bucket, the form that users see.
	BucketKey(key string) string
}
