// Package audit makes a node's audit records durable, on its disk and on a log replica's, and uploads them in batches.
// Both nodes upload their copy, so the loss of either needs no recovery. Package auditstore drops the duplicates.
package audit

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/auditstore"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// MaxRecordBytes keeps a record within a call between nodes.
	MaxRecordBytes = 768 << 10
	// A copy goes to the next replica after replicaHedgeDelay, and to the store after storeHedgeDelay.
	replicaHedgeDelay = 100 * time.Millisecond
	storeHedgeDelay   = time.Second
)

// Priority decides which records a full spool refuses first.
type Priority int

const (
	// TenantPriority is that of tenant and agent tokens. Their records leave half of the spool to the others.
	TenantPriority Priority = iota
	// StaffPriority is that of the admin token and of staff tokens.
	StaffPriority
)

func (p Priority) getSpoolLimit() int64 {
	if p == StaffPriority {
		return maxSpoolBytes
	}
	return maxSpoolBytes / 2
}

type copyRequest struct {
	Record   json.RawMessage `json:"record"`
	Priority Priority        `json:"priority"`
}

// Node is what a Log needs of its node.
type Node interface {
	// OpenStore returns the object store, once the node has accepted it.
	OpenStore(ctx context.Context) (objectstore.Store, error)
	// MayStoreRecords reports whether every node reads format 5. Until then records stay in the spool.
	MayStoreRecords() bool
	// GetStoreRefusal returns nil unless the node has seen that its bucket is not active. Records then stay in the spool.
	GetStoreRefusal() error
	// ListLogReplicas returns the nodes that copy this node's log, those that keep up first.
	ListLogReplicas() []string
	// FindCutoff is a clock.CutoffFinder.
	FindCutoff(age time.Duration) chain.Time
}

// Options holds the dependencies of a Log.
type Options struct {
	// Kind is as in auditstore.Store. Its prefix also names the spool and the calls between nodes.
	Kind      *layout.Kind
	Retention time.Duration
	// UploadPause, if not zero, replaces the 4 s between uploads. A query through a node does not wait for it.
	UploadPause time.Duration
	// LocalFileName, if not empty, is a file in the data directory that gets a copy of this node's own records.
	LocalFileName string
	Node          Node
	Config        config.Config
	FS            vfs.FS
	Clock         clock.Clock
	Membership    *cluster.Membership
}

// Log is the audit log of one node. It is safe for concurrent use.
type Log struct {
	Options
	copyMethod  peer.Method[copyRequest, struct{}]
	flushMethod peer.Method[struct{}, struct{}]
	mergeMethod peer.Method[struct{}, struct{}]
	spool       *spool
	tasks       *task.Group
	idPrefix    string
	recordCount atomic.Uint64
	hasRecords  contextutil.Signal
	uploadMutex contextutil.Mutex
	// uploadCount counts the uploads, and the reports of other nodes, that no merge has followed.
	uploadCount atomic.Int64
	// stalledSince is the start of the first upload since the last that succeeded, or nil.
	stalledSince atomic.Pointer[time.Time]
}

// Start returns a Log, which uploads what an earlier process has left. The caller must Close it.
func Start(options Options) *Log {
	options.FS = vfs.OrOS(options.FS)
	name := strings.TrimSuffix(options.Kind.FormatKey(), "/")
	l := &Log{
		copyMethod:  peer.Method[copyRequest, struct{}]("copy-" + name + "-record"),
		mergeMethod: peer.Method[struct{}, struct{}]("merge-" + name + "-records"),
		flushMethod: peer.Method[struct{}, struct{}]("flush-" + name + "-records"),
		Options:     options, spool: newSpool(options.FS, filepath.Join(options.Config.DataDir, name+"-spool")), tasks: task.NewGroup(context.Background()),
		idPrefix: rand.Text()[:12], hasRecords: contextutil.NewSignal(),
	}
	l.tasks.Go(l.uploadRecords)
	l.tasks.Go(l.maintainStore)
	return l
}

// HandlePeers makes server answer the calls that the Logs of other nodes make.
func (l *Log) HandlePeers(server *peer.Server) {
	l.copyMethod.Handle(server, func(_ context.Context, request copyRequest) (struct{}, error) {
		return struct{}{}, l.spoolRecord(request.Record, request.Priority)
	})
	l.mergeMethod.Handle(server, func(context.Context, struct{}) (struct{}, error) {
		l.uploadCount.Add(1)
		return struct{}{}, nil
	})
	l.flushMethod.Handle(server, func(ctx context.Context, _ struct{}) (struct{}, error) { return struct{}{}, l.Flush(ctx) })
}

func (l *Log) spoolRecord(line []byte, priority Priority) error {
	defer l.hasRecords.Notify()
	return l.spool.appendRecord(line, priority.getSpoolLimit())
}

// AppendRecord sets the time, node and id of record, and returns nil once that is on this node's disk, and on another
// node's or in the store. ctx bounds only the wait for that second copy, which log_replicas: 0 omits.
// After an error the record may still reach the store.
func (l *Log) AppendRecord(ctx context.Context, record adminapi.AuditRecord, priority Priority) error {
	record.Time, record.Node = l.Clock.Now().AsTime().UTC(), l.Config.NodeID
	record.ID = fmt.Sprintf("%s%012x", l.idPrefix, l.recordCount.Add(1))
	line, err := json.Marshal(record)
	if err != nil {
		return err
	} else if len(line) > MaxRecordBytes {
		return failure.Errorf(failure.InvalidRequest, "the audit record of the call has %d bytes, expected at most %d", len(line), MaxRecordBytes)
	}
	var writes sync.WaitGroup
	var copyErr error
	isInLocalFile, mayStore := false, l.Node.MayStoreRecords()
	if l.LocalFileName != "" {
		writes.Go(func() { isInLocalFile = l.appendToLocalFile(line) })
	}
	if l.Config.LogReplicas > 0 {
		writes.Go(func() { copyErr = l.copyRecord(ctx, copyRequest{Record: line, Priority: priority}, mayStore) })
	}
	err = l.spoolRecord(line, priority)
	writes.Wait()
	if !mayStore && (err == nil || isInLocalFile) {
		return nil // Until the upgrade ends, no replica need take a copy, and nothing empties the spool.
	}
	switch {
	case failure.CodeOf(err) == failure.BacklogFull:
		return err
	case err != nil:
		return failure.Errorf(failure.Unavailable, "node %s cannot write the call's audit record to its disk: %s", l.Config.NodeID, err.Error())
	case copyErr != nil:
		return failure.Errorf(failure.Unavailable,
			"neither a log replica of node %s nor the store has taken the call's audit record: %s", l.Config.NodeID, copyErr.Error())
	}
	return nil
}

// copyRecord returns once one replica, or else the store, has the record. A silent one delays the next only briefly.
func (l *Log) copyRecord(ctx context.Context, request copyRequest, mayStore bool) error {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas := l.Node.ListLogReplicas()
	sendCopy := func(index int) error {
		if index == len(replicas) && !mayStore {
			cancel()
			return errNotUpgraded
		} else if index == len(replicas) {
			return l.uploadLines(ctx, [][]byte{request.Record})
		}
		_, err := cluster.Call(ctx, l.Membership, replicas[index], l.copyMethod, request)
		return err
	}
	results := make(chan error, len(replicas)+1)
	var errs []error
	for startedCount := 0; len(errs) < cap(results); {
		var hedge <-chan time.Time
		if index := startedCount; index < cap(results) {
			attempts.Go(func() { results <- sendCopy(index) })
			if startedCount++; startedCount < len(replicas) {
				hedge = time.After(replicaHedgeDelay)
			} else if startedCount == len(replicas) {
				hedge = time.After(storeHedgeDelay)
			}
		}
		select {
		case err := <-results:
			if err == nil {
				return nil
			}
			errs = append(errs, err)
		case <-hedge:
		}
	}
	return errors.Join(errs...)
}

func (l *Log) openStore(ctx context.Context) (auditstore.Store, error) {
	store, err := l.Node.OpenStore(ctx)
	return auditstore.Store{Store: store, Kind: l.Kind}, err
}

func (l *Log) uploadLines(ctx context.Context, lines [][]byte) error {
	store, err := l.openStore(ctx)
	if err = cmp.Or(err, l.Node.GetStoreRefusal()); err == nil {
		err = auditstore.Upload(ctx, store, lines, l.Retention)
	}
	// The last copy of a move may precede an upload that ends after the node has seen the freeze.
	return cmp.Or(err, l.Node.GetStoreRefusal())
}

// appendToLocalFile serves the programs that ship audit.log. It opens the file for each record, so the file
// can be rotated without a signal. The spool is what makes a record durable, so a failure refuses nothing.
func (l *Log) appendToLocalFile(line []byte) (isWritten bool) {
	file, err := l.FS.OpenFile(filepath.Join(l.Config.DataDir, l.LocalFileName), os.O_WRONLY|os.O_APPEND|os.O_CREATE)
	if err == nil {
		_, err = file.Write(append(line[:len(line):len(line)], '\n'))
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err != nil {
		slog.Error("cannot write the audit log", "record", string(line), "error", err)
	}
	return err == nil
}
