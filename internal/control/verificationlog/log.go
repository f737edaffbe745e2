// Package verificationlog keeps the result of every check of a backup in the store, as evidence for an auditor.
package verificationlog

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/control/audit"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/auditstore"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// appendTimeout bounds the wait for the second copy of a record.
const appendTimeout = 2 * time.Second

// Log is the verification log of one node. It is safe for concurrent use.
type Log struct {
	records *audit.Log
	mutex   sync.Mutex
	// appending has a channel for each running append, which closes it.
	appending map[chan struct{}]struct{}
}

// Start returns a Log with options, apart from the kind. The caller must Close it.
func Start(options audit.Options) *Log {
	options.Kind = layout.VerificationRecord
	return &Log{records: audit.Start(options), appending: map[chan struct{}]struct{}{}}
}

// HandlePeers makes server answer the calls that the Logs of other nodes make.
func (l *Log) HandlePeers(server *peer.Server) { l.records.HandlePeers(server) }

// Record appends verification in the background, so that no repair waits for it. The log sets its time and node.
func (l *Log) Record(verification adminapi.Verification) {
	ended := make(chan struct{})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.appending[ended] = struct{}{}
	go func() {
		l.appendRecord(verification)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.appending, ended)
		close(ended)
	}()
}

func (l *Log) appendRecord(verification adminapi.Verification) {
	ctx, cancel := context.WithTimeout(context.Background(), appendTimeout)
	defer cancel()
	details, err := json.Marshal(verification)
	if err == nil {
		record := adminapi.AuditRecord{Action: string(verification.Check), Tenant: verification.Tenant, Outcome: verification.Result, Details: details}
		err = l.records.AppendRecord(ctx, record, audit.StaffPriority)
	}
	if err != nil {
		slog.Warn("the record of a verification may be lost", "verification", string(details), "error", err)
	}
}

// WaitForRecords returns once the earlier calls of Record have ended.
func (l *Log) WaitForRecords() {
	l.mutex.Lock()
	running := slices.Collect(maps.Keys(l.appending))
	l.mutex.Unlock()
	for _, ended := range running {
		<-ended
	}
}

// Flush returns nil once the store has the records so far.
func (l *Log) Flush(ctx context.Context) error { return l.records.Flush(ctx) }

// Close uploads the remaining records.
func (l *Log) Close() {
	l.WaitForRecords()
	l.records.Close()
}

// ReadPage is ReadStoredPage. Before a first page, every node uploads its latest records.
func (l *Log) ReadPage(ctx context.Context, query adminapi.VerificationQuery, cursor string, limit int) (adminapi.VerificationPage, error) {
	page, err := l.records.ReadPage(ctx, convertQuery(query), cursor, limit)
	if err != nil {
		return adminapi.VerificationPage{}, err
	} else if cursor == "" {
		l.records.RecordUploads(ctx)
	}
	return convertPage(page, query)
}

// ReadStoredPage returns up to limit verifications of query that follow cursor, from a store or a mirror.
func ReadStoredPage(
	ctx context.Context, store objectstore.Store, query adminapi.VerificationQuery, cursor string, limit int,
) (adminapi.VerificationPage, error) {
	page, err := auditstore.ReadPage(ctx, auditstore.Store{Store: store, Kind: layout.VerificationRecord}, convertQuery(query), cursor, limit)
	if err != nil {
		return adminapi.VerificationPage{}, err
	}
	return convertPage(page, query)
}

func convertQuery(query adminapi.VerificationQuery) adminapi.AuditQuery {
	return adminapi.AuditQuery{Tenant: query.Name, FromTime: query.FromTime, ToTime: query.ToTime}
}

func convertPage(records adminapi.AuditPage, query adminapi.VerificationQuery) (page adminapi.VerificationPage, _ error) {
	page.NextCursor, page.UnconfirmedNodes, page.DamagedObjects = records.NextCursor, records.UnconfirmedNodes, records.DamagedObjects
	for _, record := range records.Records {
		var verification adminapi.Verification
		if err := json.Unmarshal(record.Details, &verification); err != nil {
			return page, fmt.Errorf("verification record %s: %w", record.ID, err)
		}
		if verification.Time, verification.Node = record.Time, record.Node; cmp.Or(query.ID, verification.TenantID) == verification.TenantID {
			page.Verifications = append(page.Verifications, verification)
		}
	}
	return page, nil
}
