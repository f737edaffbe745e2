package hrana

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// Only the owner that committed the txid after a baton's can have accepted that baton without its issuer.
// So a node remembers each period of ownership in which it has committed, and answers for it to later owners.

const (
	maxPeriods = 1 << 14
	// abandonedCommitTimeout bounds the confirmation of a commit whose client has disconnected.
	abandonedCommitTimeout = 2 * time.Second
)

// SavedPeriods is the key of the periods in UnusedBatons. Each is its digest, its unverified resumptions and a checksum.
const SavedPeriods BatonStatus = "periods"

// PeriodQuery asks whether a period has not accepted a baton without its issuer. Both fields are digests.
type PeriodQuery struct{ Period, Baton BatonID }

// periodTable is keyed by PeriodQuery.Period.
type periodTable = lru.Cache[BatonID, *engine.Ownership]

// periodTerminator precedes the checksum of a saved period.
var periodTerminator = BatonID([]byte("end of an owner's period"))

func digestIDs(ids ...BatonID) BatonID {
	hasher := sha256.New()
	for _, id := range ids {
		hasher.Write(id[:])
	}
	return BatonID(hasher.Sum(nil))
}

func digestPeriod(tenant chain.TenantID, startTxid chain.Txid) BatonID {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(tenant[:], uint64(startTxid)))
	return BatonID(digest[:])
}

// loadPeriods skips a damaged period.
func loadPeriods(saved []BatonID) *periodTable {
	periods, _ := lru.New[BatonID, *engine.Ownership](maxPeriods) // It fails only for a size below 1.
	for {
		end := slices.Index(saved, periodTerminator)
		if end < 1 || end+1 == len(saved) {
			return periods
		}
		if saved[end+1] == digestIDs(saved[:end]...) {
			ownership := new(engine.Ownership)
			for _, resumption := range saved[1:end] {
				ownership.RecordUnverifiedResumption(engine.ResumptionID(resumption))
			}
			periods.Add(saved[0], ownership)
		}
		saved = saved[end+2:]
	}
}

func savePeriods(periods *periodTable) (saved []BatonID) {
	for _, key := range periods.Keys() {
		ownership, isFound := periods.Peek(key)
		if !isFound {
			continue
		}
		if resumptions, isComplete := ownership.ListUnverifiedResumptions(); isComplete {
			ids := []BatonID{key}
			for _, resumption := range resumptions {
				ids = append(ids, BatonID(resumption))
			}
			saved = append(append(saved, ids...), periodTerminator, digestIDs(ids...))
		}
	}
	return saved
}

func excludesResumption(ownership *engine.Ownership, batonDigest BatonID) bool {
	resumptions, isComplete := ownership.ListUnverifiedResumptions()
	return isComplete && !slices.Contains(resumptions, engine.ResumptionID(batonDigest))
}

// AnswerPeriodQuery returns true only if this node had the period, and did not accept the baton in it without its issuer.
func (s *Server) AnswerPeriodQuery(query PeriodQuery) bool {
	ownership, isFound := s.periods.Get(query.Period)
	return isFound && excludesResumption(ownership, query.Baton)
}

// recordConfirmed follows a successful Confirm of the session of current.
func (s *Server) recordConfirmed(current *stream) {
	if isFirstCommit := current.ownership.RecordConfirmed(current.session); isFirstCommit {
		s.RecordPeriod(current.scope.tenant, current.ownership)
	}
}

// confirmAbandonedCommit follows a failed request. Its commit belongs to the period even if the end of ctx prevented its Confirm.
func (s *Server) confirmAbandonedCommit(ctx context.Context, current *stream) {
	if ctx.Err() == nil || !current.session.HasCommitted() {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abandonedCommitTimeout)
	defer cancel()
	if current.session.RecordRead(current.session.GetConfirmedTxid()); current.session.Confirm(ctx) == nil {
		s.recordConfirmed(current)
	}
}

// RecordPeriod remembers ownership if it has committed. It must follow a commit without a stream, such as a restore.
func (s *Server) RecordPeriod(tenant chain.TenantID, ownership *engine.Ownership) {
	// A confirmed txid proves that the start txid is set.
	if confirmed := ownership.GetConfirmedTxid(); confirmed != 0 && confirmed > ownership.GetStartTxid() {
		s.periods.Add(digestPeriod(tenant, ownership.GetStartTxid()), ownership)
	}
}

// isUnusedByNextOwner reports whether the owner that committed the txid after that of the baton id has proven that it did not accept it.
func (s *Server) isUnusedByNextOwner(ctx context.Context, id BatonID, tenant chain.TenantID, resumed batonOrigin) bool {
	query := PeriodQuery{Period: digestPeriod(tenant, resumed.txid), Baton: digestIDs(id)}
	if resumed.ownership.GetStartTxid() == resumed.txid {
		return excludesResumption(resumed.ownership, query.Baton)
	}
	return s.AnswerPeriodQuery(query) || s.options.QueryFormerOwners != nil && s.options.QueryFormerOwners(ctx, query)
}
