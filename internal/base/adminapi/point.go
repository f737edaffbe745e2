package adminapi

import (
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// Point selects a state by Txid, Timestamp or Mark. With none it selects the latest commit.
type Point struct {
	Txid      *chain.Txid `json:"txid,omitempty"`
	Timestamp *time.Time  `json:"timestamp,omitempty"`
	Mark      string      `json:"mark,omitempty"`
}

// NewPoint returns the wire form of point.
func NewPoint(point chain.Point) Point {
	result := Point{Txid: point.Txid, Mark: point.Mark}
	if point.Time != nil {
		result.Timestamp = new(point.Time.AsTime())
	}
	return result
}

// ToChain returns p as a chain.Point. It refuses a Point that has several fields.
func (p Point) ToChain() (chain.Point, error) {
	if p.Mark != "" {
		if p.Txid != nil || p.Timestamp != nil {
			return chain.Point{}, failure.Errorf(failure.InvalidRequest, "mark, txid and timestamp are mutually exclusive")
		}
		return chain.Point{Mark: p.Mark}, ValidateMarkName(p.Mark)
	}
	if p.Timestamp == nil {
		return chain.Point{Txid: p.Txid}, nil
	}
	if p.Txid != nil {
		return chain.Point{}, failure.Errorf(failure.InvalidRequest, "txid and timestamp are mutually exclusive")
	}
	return chain.AtTime(chain.TimeOf(*p.Timestamp)), nil
}

// Receipt identifies a database state by txid, commit time and database checksum.
type Receipt struct {
	Txid      chain.Txid     `json:"txid"`
	Timestamp time.Time      `json:"timestamp"`
	Checksum  chain.Checksum `json:"checksum"`
}

// NewReceipt returns the Receipt of position.
func NewReceipt(position chain.Position) Receipt {
	return Receipt{Txid: position.Txid, Timestamp: position.Time.AsTime(), Checksum: position.Checksum}
}

// Range is an inclusive range of transactions.
type Range struct {
	FromTxid chain.Txid `json:"from_txid"`
	ToTxid   chain.Txid `json:"to_txid"`
	FromTime time.Time  `json:"from_time"`
	ToTime   time.Time  `json:"to_time"`
}

// NewRanges returns the wire form of ranges.
func NewRanges(ranges []chain.Range) []Range {
	result := make([]Range, len(ranges))
	for index, source := range ranges {
		result[index] = Range{source.FromTxid, source.ToTxid, source.FromTime.AsTime(), source.ToTime.AsTime()}
	}
	return result
}

// NewOptionalTime returns the wire form of t, or nil if t is zero.
func NewOptionalTime(t chain.Time) *time.Time {
	if t == 0 {
		return nil
	}
	return new(t.AsTime())
}
