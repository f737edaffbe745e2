package history

import "time"

// CommitQuery is a request for the commit log. Its range is inclusive.
type CommitQuery struct {
	FromTxid int64  `json:"from_txid"`
	ToTxid   int64  `json:"to_txid"`
	Table    string `json:"table,omitempty"`
	MinRows  int64  `json:"min_rows,omitempty"`
}

// CommitLog is a query and all the pages of its result.
type CommitLog struct {
	Query      CommitQuery `json:"query"`
	Commits    []Commit    `json:"commits,omitempty"`
	Lost       Ranges      `json:"lost,omitempty"`
	LatestTxid int64       `json:"latest_txid"`
}

// Commit is an entry of the commit log.
type Commit struct {
	Txid      int64     `json:"txid"`
	Timestamp time.Time `json:"timestamp"`
	Counted   bool      `json:"counted,omitempty"`
	Summary
}

// Summary is what a commit has changed. Its tables are in the order of their names.
type Summary struct {
	SchemaChanged bool        `json:"schema_changed,omitempty"`
	Tables        []RowCounts `json:"tables,omitempty"`
	SchemaTables  []string    `json:"schema_tables,omitempty"`
}

// RowCounts is the row operations of a commit on one table.
type RowCounts struct {
	Name     string `json:"name"`
	Inserted int64  `json:"inserted,omitempty"`
	Updated  int64  `json:"updated,omitempty"`
	Deleted  int64  `json:"deleted,omitempty"`
}
