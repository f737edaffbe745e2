// Package adminapi defines the JSON bodies and headers of the admin API.
package adminapi

import (
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Media types and headers of the admin API.
const (
	SQLiteMediaType = "application/vnd.sqlite3"
	TxidHeader      = "Bilberry-Txid"
	TimestampHeader = "Bilberry-Timestamp"
	ChecksumHeader  = "Bilberry-Checksum"
)

// CreateRequest holds the options of a new database. A zero PageSize means 4096.
type CreateRequest struct {
	PageSize   int `json:"page_size,omitempty"`
	AutoVacuum int `json:"auto_vacuum,omitempty"`
	TenantSettings
}

// TenantStatus is the state of a tenant and of its backup.
type TenantStatus struct {
	Name       string         `json:"name"`
	ID         chain.TenantID `json:"id"`
	Owner      string         `json:"owner"`
	CommitTxid chain.Txid     `json:"commit_txid"`
	// BackupTxid is the published position.
	BackupTxid chain.Txid `json:"backup_txid"`
	// BackupTime is the latest restorable time.
	BackupTime time.Time `json:"backup_time"`
	// LagSeconds is the age of the oldest unpublished commit, or zero if there is none.
	LagSeconds float64     `json:"lag_seconds"`
	Generation string      `json:"generation"`
	Restorable List[Range] `json:"restorable"`
	Lost       List[Range] `json:"lost"`
	VerifiedAt *time.Time  `json:"verified_at"`
	// Hydrated is false while the owner reads some pages of the database from the object store.
	Hydrated bool `json:"hydrated"`
	// Standby, if not empty, is the node that keeps a second copy for a quick failover.
	Standby string `json:"standby,omitempty"`
	// Protected is false while the chain is broken and its repair is incomplete.
	Protected            bool           `json:"protected"`
	SnapshotPendingSince *time.Time     `json:"snapshot_pending_since,omitempty"`
	PageSize             int            `json:"page_size"`
	SizeBytes            int64          `json:"size_bytes"`
	CreatedAt            time.Time      `json:"created_at"`
	DeletedAt            *time.Time     `json:"deleted_at,omitempty"`
	Settings             TenantSettings `json:"settings,omitzero"`
	ForkStatus
	SourceStatus
}

// TenantList is one page of tenants, ordered by name + "/".
type TenantList struct {
	Tenants    List[TenantEntry] `json:"tenants"`
	NextCursor string            `json:"next_cursor,omitempty"`
	// MissingNodes lists the nodes whose tenants the page of a TenantQuery may lack.
	MissingNodes []string `json:"missing_nodes,omitempty"`
}

// TenantQuery selects and orders live tenants. An empty field selects all.
type TenantQuery struct {
	// Search is any part of a name, in any case.
	Search string `json:"search,omitempty"`
	Prefix string `json:"prefix,omitempty"`
	Node   string `json:"node,omitempty"`
	State  string `json:"state,omitempty"`
	Sort   string `json:"sort,omitempty"`
}

// TenantMeasures are those of TenantStatus.
type TenantMeasures struct {
	SizeBytes  int64   `json:"size_bytes"`
	LagSeconds float64 `json:"lag_seconds"`
	Protected  bool    `json:"protected"`
}

// TenantEntry identifies a tenant and its owner.
type TenantEntry struct {
	Name      string         `json:"name"`
	ID        chain.TenantID `json:"id"`
	Owner     string         `json:"owner"`
	CreatedAt time.Time      `json:"created_at"`
	DeletedAt *time.Time     `json:"deleted_at,omitempty"`
	// NameReused is set on a deleted tenant whose name now means a later one.
	NameReused bool `json:"name_reused,omitempty"`
	// NameUnconfirmed is set beside NameReused if the tenant may be an interrupted creation that never held its name.
	NameUnconfirmed bool `json:"name_unconfirmed,omitempty"`
	ForkStatus
	// TenantMeasures is set in the results of a TenantQuery.
	*TenantMeasures
}

// PositionList holds the positions of one node's tenants.
type PositionList struct {
	Tenants List[TenantPosition] `json:"tenants"`
}

// TenantPosition is a tenant's last acknowledged and last published txid.
type TenantPosition struct {
	Name       string     `json:"name"`
	CommitTxid chain.Txid `json:"commit_txid"`
	BackupTxid chain.Txid `json:"backup_txid"`
}

// GenerationList holds a tenant's generations, oldest first.
type GenerationList struct {
	Generations List[Generation] `json:"generations"`
}

// Generation is a base snapshot and the segments that follow it.
type Generation struct {
	ID              string         `json:"id"`
	Parent          *Parent        `json:"parent"`
	Reason          string         `json:"reason"`
	BaseTxid        chain.Txid     `json:"base_txid"`
	BaseTime        time.Time      `json:"base_time"`
	BaseChecksum    chain.Checksum `json:"base_checksum"`
	CreatedAt       time.Time      `json:"created_at"`
	SnapshotPending bool           `json:"snapshot_pending"`
	// Superseded is set if the snapshot was cancelled. The generation's points restore through its parent.
	Superseded    bool          `json:"superseded"`
	SnapshotBytes int64         `json:"snapshot_bytes"`
	Segments      List[Segment] `json:"segments"`
}

// Parent is the state from which a generation starts. Tenant is a tenant name.
type Parent struct {
	Tenant     string         `json:"tenant"`
	TenantID   chain.TenantID `json:"tenant_id"`
	Generation string         `json:"generation"`
	Txid       chain.Txid     `json:"txid"`
}

// Segment is a compacted range of transactions.
type Segment struct {
	Range
	Level     int   `json:"level"`
	SizeBytes int64 `json:"size_bytes"`
}

// VerifyResult is the outcome of checking every retained object of a tenant.
type VerifyResult struct {
	OK         bool                `json:"ok"`
	Damaged    List[DamagedObject] `json:"damaged"`
	Generation string              `json:"generation"`
	Lost       List[Range]         `json:"lost"`
	// Protected is false if the chain could not be repaired.
	Protected bool `json:"protected"`
}

// DamagedObject is a missing or corrupt object. Code is object_missing or object_corrupt.
type DamagedObject struct {
	Key     string `json:"key"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

// MoveRequest names the node that becomes a tenant's owner.
type MoveRequest struct {
	Node string `json:"node"`
}

// DeleteResult identifies a deleted tenant.
type DeleteResult struct {
	Name string         `json:"name"`
	ID   chain.TenantID `json:"id"`
}
