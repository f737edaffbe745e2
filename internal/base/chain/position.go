package chain

import (
	"fmt"
	"math"
	"time"
)

// Txid numbers a tenant's transactions consecutively, except after an accepted loss.
// A created or imported database is txid 0.
type Txid uint64

// Time is a commit time or closed time in nanoseconds since the Unix epoch.
type Time int64

// Now returns the wall clock as a Time.
func Now() Time { return TimeOf(time.Now()) }

// TimeOf converts t, saturating outside the range that a Time represents.
func TimeOf(t time.Time) Time {
	switch {
	case t.After(time.Unix(0, math.MaxInt64)):
		return math.MaxInt64
	case t.Before(time.Unix(0, math.MinInt64)):
		return math.MinInt64
	}
	return Time(t.UnixNano())
}

// AsTime converts t to a time.Time in UTC.
func (t Time) AsTime() time.Time { return time.Unix(0, int64(t)).UTC() }

// Add returns t plus duration. A sum after the year 2262 saturates, so that a distant deadline is never in the past.
func (t Time) Add(duration time.Duration) Time {
	if duration > 0 && t > math.MaxInt64-Time(duration) {
		return math.MaxInt64
	}
	return t + Time(duration)
}

// String returns t in RFC 3339 with nanosecond precision.
func (t Time) String() string { return t.AsTime().Format(time.RFC3339Nano) }

// Position identifies the database state after one transaction.
type Position struct {
	Txid      Txid     `json:"txid"`
	Time      Time     `json:"time"`
	PageCount uint32   `json:"page_count"`
	Checksum  Checksum `json:"checksum"`
}

// Point selects a state by Txid, by Time or by Mark. With none set it selects the latest state.
type Point struct {
	Txid *Txid `json:"txid,omitempty"`
	Time *Time `json:"time,omitempty"`
	// Mark is a name that the tenant's manifest resolves to a txid.
	Mark string `json:"mark,omitempty"`
}

// AtTxid returns the Point of txid.
func AtTxid(txid Txid) Point { return Point{Txid: &txid} }

// AtTime returns the Point of the last commit at or before t.
func AtTime(t Time) Point { return Point{Time: &t} }

// String describes p for error messages.
func (p Point) String() string {
	switch {
	case p.Txid != nil:
		return fmt.Sprintf("txid %d", *p.Txid)
	case p.Time != nil:
		return "timestamp " + p.Time.String()
	case p.Mark != "":
		return "mark " + p.Mark
	}
	return "the latest transaction"
}

// Range is an inclusive range of transactions.
type Range struct {
	FromTxid Txid `json:"from_txid"`
	ToTxid   Txid `json:"to_txid"`
	FromTime Time `json:"from_time"`
	ToTime   Time `json:"to_time"`
}
