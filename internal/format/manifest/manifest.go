package manifest

import (
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/format/segment"
)

// Manifest is the one mutable record of a tenant.
type Manifest struct {
	Tenant    chain.TenantID `json:"tenant"`
	Name      string         `json:"name"`
	PageSize  int            `json:"page_size"`
	CreatedAt chain.Time     `json:"created_at"`
	// DeletedAt is zero unless the tenant is deleted.
	DeletedAt chain.Time `json:"deleted_at,omitempty"`
	// ExpiredAt is zero until the manifest becomes a tombstone without generations.
	ExpiredAt chain.Time `json:"expired_at,omitempty"`
	// PurgedAt, if not zero, is when an operator had the tombstone's data erased. It needs format 5. Use IsPurged.
	PurgedAt chain.Time `json:"purged_at,omitempty"`
	// DormantAt, if not zero, is when the deleted tenant lost its owner. It needs format 5.
	DormantAt chain.Time `json:"dormant_at,omitempty"`
	// PendingName is set from a creation or undeletion until its name is bound.
	PendingName *PendingName `json:"pending_name,omitempty"`
	// IsCreationAborted is set if the recovery of the tenant's creation has deleted it. An undeletion clears it.
	IsCreationAborted bool `json:"creation_aborted,omitempty"`
	// HasHeldName is set by the deletion of a tenant that held its name, which a refused or aborted creation never did.
	HasHeldName bool `json:"held_name,omitempty"`
	// ExpiresAt, if not zero, is when the owner deletes the tenant.
	ExpiresAt chain.Time `json:"expires_at,omitempty"`
	// Origin outlasts the first generation of a fork. Use FindOrigin.
	Origin *Origin `json:"origin,omitempty"`
	// Source is nil unless the tenant follows a file, or did until a cutover.
	Source *Source `json:"source,omitempty"`

	Owner Ownership `json:"owner"`
	// Writer is the last incarnation of an owner that changed the manifest.
	Writer Incarnation `json:"writer,omitzero"`
	// IsWitnessed makes every writer store the manifest's witness. It keeps a release that would not from writing.
	IsWitnessed bool `json:"witnessed,omitempty"`
	// PlacedUntil is the time before which rebalancing leaves the tenant with Owner.
	PlacedUntil chain.Time `json:"placed_until,omitempty"`
	// FormerOwners, oldest first, are those whose streams still hold uncompacted
	// transactions. Each one's transactions end at the next one's Start.
	FormerOwners []Ownership `json:"former_owners,omitempty"`
	// Standby, if not empty, is a node that keeps a copy close to current. It is only a hint.
	Standby string `json:"standby,omitempty"`

	// Compacted is the position after which transactions are only in streams.
	Compacted chain.Position `json:"compacted"`
	// Archives, oldest first, hold the generations that precede Generations.
	Archives []Archive `json:"archives,omitempty"`
	// Generations, oldest first, is never empty until the tenant has expired.
	Generations []Generation `json:"generations"`
	Pins        []Pin        `json:"pins,omitempty"`
	Tokens      Tokens       `json:"tokens,omitzero"`
	// Held, oldest first, is what shared pins need of the generations that have expired. It may have holes.
	Held []Generation `json:"held,omitempty"`
	// DamagedHeldKeys, ascending, lists the objects of Held that the last check found damaged and could not replace.
	DamagedHeldKeys []string `json:"damaged_held_keys,omitempty"`
	// Recovered has the snapshots of single lost txids at which no generation can start, because a segment or a
	// skipped range spans them. Each has no segments, and gives only its base.
	Recovered []Generation `json:"recovered,omitempty"`

	// Retention is zero if a release that does not know the field wrote the manifest last.
	Retention Retention `json:"retention,omitzero"`
	// StrictQuotesAfter, if not nil, is the txid after which the tenant refuses double-quoted strings. It needs format 5.
	StrictQuotesAfter *chain.Txid `json:"strict_quotes_after,omitempty"`
	// Limits and ForkSlots, the forks that count against the tenant's quota, need format 5.
	Limits    Limits     `json:"limits,omitzero"`
	ForkSlots []ForkSlot `json:"fork_slots,omitempty"`
	// Horizon is the oldest retained point. Earlier times and txids have expired.
	Horizon Horizon `json:"horizon,omitzero"`
	// UncertainTimes has the retained ranges of uncertain commit times. The stream of Owner may have further ones.
	UncertainTimes []clock.UncertainRange `json:"uncertain_times,omitempty"`
	// Damaged lists the referenced objects that repair could not replace.
	Damaged []Damage `json:"damaged,omitempty"`
	// Gaps, ascending, lists what accepted losses have retired.
	Gaps []Gap `json:"gaps,omitempty"`
	// Rewinds, ascending, lists the retained generations with ReasonRewind, except the oldest generation. It needs format 5.
	Rewinds []Rewind `json:"rewinds,omitempty"`
	// Restores, ascending, lists the latest in-place restores and resets with an idempotency key. It needs format 5.
	Restores []RestoreRecord `json:"restores,omitempty"`
	// PendingRewrites needs format 6.
	PendingRewrites PendingRewrites `json:"pending_rewrites,omitzero"`
	// Lineage, if not nil, ends at or before Compacted. It needs format 5. Use GetLineage.
	Lineage *Lineage `json:"lineage,omitempty"`
	// Lost, ascending and disjoint, lists the transactions that Damaged makes unrestorable, and Gaps.
	Lost []LostRange `json:"lost,omitempty"`
	// SkippedData is what survives of the transactions that compaction skipped after a damaged pack.
	SkippedData SkippedData `json:"remnants,omitzero"`
	// Unreported lists damage that the next completed verify request must report.
	Unreported []Finding `json:"unreported,omitempty"`
	// PendingDamage, if not nil, makes a verification due, and freezes the published position unless IsHistoryOnly is set.
	PendingDamage *PendingDamage `json:"pending_damage,omitempty"`
	// Hold is the frozen published position. It is nil while the tenant is Protected.
	Hold         *Hold        `json:"hold,omitempty"`
	Garbage      []Garbage    `json:"garbage,omitempty"`
	Verification Verification `json:"verification,omitzero"`
	// Branches, oldest first, are those that `cluster recover` has found in the mirror. Use ListBranches.
	Branches []Branch `json:"branches,omitempty"`
	// Mirror is nil except in a mirror.
	Mirror *MirrorState `json:"mirror,omitempty"`

	unknown unknownField
}

// PendingRewrites has the rows that transactions wrote after Txid without changing a page, as a former owner
// knew them. Changes has the encoding of commitlog.Changes. A later commit makes it obsolete.
type PendingRewrites struct {
	Txid    chain.Txid `json:"txid"`
	Changes []byte     `json:"changes"`
}

// PendingName records a creation or undeletion whose name is not known to be bound yet.
type PendingName struct {
	// Txid is the tenant's head when the change began.
	Txid chain.Txid `json:"txid"`
	// DeletedAt is the deletion that an undeletion reverts. It is zero for a creation.
	DeletedAt chain.Time `json:"deleted_at,omitempty"`
}

// Incarnation identifies one process lifetime of an owner. A restart keeps the
// Ownership, so StreamEpoch is what fences the previous process.
type Incarnation struct {
	OwnershipEpoch uint64 `json:"ownership_epoch"`
	StreamEpoch    uint64 `json:"stream_epoch"`
}

// Horizon is the oldest retained time and a txid that was committed at or before it.
type Horizon struct {
	Time chain.Time `json:"time"`
	Txid chain.Txid `json:"txid"`
}

// Retention is how long each point of a tenant stays restorable.
type Retention struct {
	Period time.Duration `json:"period"`
	// IsExplicit is set if an operator chose Period for this tenant. Otherwise a node's longer setting raises it.
	IsExplicit bool `json:"explicit,omitempty"`
}

// Verification is the persistent part of the verification schedule.
type Verification struct {
	// VerifiedAt is the time of the last successful restore verification.
	VerifiedAt chain.Time `json:"verified_at,omitempty"`
	// ScrubbedAt is the last time at which every retained object was read.
	ScrubbedAt chain.Time `json:"scrubbed_at,omitempty"`
	// ScrubCursor is where the running scrub continues. It needs format 5.
	ScrubCursor ScrubCursor `json:"scrub_cursor,omitzero"`
	// HeldScrubbedAt is the start of the last completed scrub of Manifest.Held. It needs format 4.
	HeldScrubbedAt chain.Time `json:"held_scrubbed_at,omitempty"`
}

// Ownership names the stream that receives a tenant's transactions after Start.
type Ownership struct {
	Stream chain.StreamID `json:"stream"`
	// Epoch starts at 1 and increases with every change of Stream.
	Epoch uint64         `json:"epoch"`
	Start chain.Position `json:"start"`
	// ClosedTime is exceeded by the commit time of every transaction after Start.
	ClosedTime chain.Time `json:"closed_time"`
	// HasUnknownSuccessor is set if the manifest was rewritten from memory while a node that may
	// have owned the tenant later was silent. See SuccessorGapTxidCount. It needs format 6.
	HasUnknownSuccessor bool `json:"unknown_successor,omitempty"`
}

// Generation is a base snapshot and the contiguous segments that follow it, up
// to the Base of the next generation. The segments end earlier only at
// Manifest.Compacted or at a LostRange. Consecutive generations may have equal bases.
type Generation struct {
	ID        string         `json:"id"`
	Parent    *Parent        `json:"parent"`
	Reason    string         `json:"reason"`
	CreatedAt chain.Time     `json:"created_at"`
	Base      chain.Position `json:"base"`
	// Snapshot is nil while the snapshot is pending, if it was superseded, or if IsShared is set.
	Snapshot *Snapshot `json:"snapshot"`
	// Superseded is set if the snapshot was cancelled, in favour of a later generation's unless the database is lost.
	// In Manifest.Held, which outlasts damage marks, it also marks a damaged snapshot.
	Superseded bool          `json:"superseded,omitempty"`
	Segments   []segment.Ref `json:"segments,omitempty"`
	// IsShared is set on the first generation of a fork that takes no snapshot, and keeps reading its source's objects.
	// After `cluster recover`, it is also set on a generation that keeps reading its predecessor's.
	IsShared bool `json:"shared,omitempty"`
	// Ancestors lists, nearest first, the tenants beyond Parent that held a shared base when the fork was made.
	// It only lets a reader fetch their manifests at once.
	Ancestors []chain.TenantID `json:"ancestors,omitempty"`

	// unknown is set on every generation of an archive that has an unknown field.
	unknown unknownField
}

// Parent is the state from which a generation starts. For a fork it belongs to another tenant.
type Parent struct {
	Tenant     chain.TenantID `json:"tenant"`
	TenantName string         `json:"tenant_name"`
	Generation string         `json:"generation"`
	Txid       chain.Txid     `json:"txid"`
	Checksum   chain.Checksum `json:"checksum"`
}

// Archive references an immutable list of closed generations, stored twice.
type Archive struct {
	Copies [2]chain.ObjectRef `json:"copies"`
	// Base is the first generation's base, and Last the last generation's end.
	Base            chain.Position `json:"base"`
	Last            chain.Position `json:"last"`
	GenerationCount int            `json:"generation_count"`
	// StoredBytes, if not zero, is SumStoredBytes of the generations. It needs format 5.
	StoredBytes int64 `json:"stored_bytes,omitempty"`
}

// Tokens is the revocation state of a tenant's tokens.
type Tokens struct {
	// Epoch revokes every token that was issued under a lower value.
	Epoch uint64 `json:"epoch,omitempty"`
	// Revoked maps the id of each revoked token to its expiry, or to zero if it has none.
	Revoked map[string]chain.Time `json:"revoked,omitempty"`
}
