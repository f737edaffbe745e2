package adminapi

import (
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

// MaxCommitLimit is the highest number of commits in a CommitList.
const MaxCommitLimit = 10_000

// OriginResync is the Origin of a txid that stands for all the commits that an agent has missed in one period.
const OriginResync = "resync"

// CommitQuery has the parameters of the commit log. Its ranges are inclusive, and its conditions must all hold.
type CommitQuery struct {
	FromTxid, ToTxid *chain.Txid
	FromTime, ToTime *time.Time
	Table            string
	SchemaChanged    *bool
	MinRows          uint64
	// SkipUncounted leaves out the commits without row counts, which otherwise pass Table and MinRows.
	SkipUncounted bool
}

// CommitList is one page of the commit log, oldest first.
type CommitList struct {
	Commits List[Commit] `json:"commits"`
	// Lost lists the txids of this page whose commits the backup lacks.
	Lost List[TxidRange] `json:"lost"`
	// OldestTxid is that from which the tenant retains its own commits, and LatestTxid that of its last one.
	OldestTxid chain.Txid `json:"oldest_txid"`
	LatestTxid chain.Txid `json:"latest_txid"`
	NextCursor string     `json:"next_cursor,omitempty"`
}

// TxidRange is an inclusive range of txids.
type TxidRange struct {
	FromTxid chain.Txid `json:"from_txid"`
	ToTxid   chain.Txid `json:"to_txid"`
}

// Commit is one entry of the commit log.
type Commit struct {
	Txid      chain.Txid `json:"txid"`
	Timestamp time.Time  `json:"timestamp"`
	// Counted is false if the commit has no row counts. Tables is then empty.
	Counted bool `json:"counted"`
	// SchemaChanged and PageCount, the number of changed pages, are nil if they are unknown.
	SchemaChanged *bool             `json:"schema_changed"`
	PageCount     *uint32           `json:"page_count"`
	Tables        List[CommitTable] `json:"tables"`
	// SchemaTables lists the tables and views whose definition, indexes or triggers have changed.
	SchemaTables []string `json:"schema_tables,omitempty"`
	// Origin is "import", "rewind" or OriginResync for a state that no transaction has made.
	Origin string `json:"origin,omitempty"`
	// Source is the tenant from which a fork has inherited the commit.
	Source string `json:"source,omitempty"`
}

// CommitTable is the number of row operations of one commit on one table.
type CommitTable struct {
	Name     string `json:"name"`
	Inserted uint64 `json:"inserted"`
	Updated  uint64 `json:"updated"`
	Deleted  uint64 `json:"deleted"`
}
