package nodelog

import (
	"sort"

	"bilberry.dev/bilberry/internal/base/chain"
)

// ReadPositionsAround returns those of the last commit at or before point and
// its successor that the log holds, up to maxTxid. point has a txid or a time.
func (t *TenantLog) ReadPositionsAround(point chain.Point, maxTxid chain.Txid) (positions []chain.Position) {
	if point.Txid == nil {
		point = chain.AtTxid(chain.Txid(sort.Search(int(maxTxid), func(txid int) bool {
			next, ok := t.ReadLastPosition(chain.Txid(txid + 1))
			return ok && next.Time > *point.Time
		})))
	}
	for _, txid := range []chain.Txid{*point.Txid, *point.Txid + 1} {
		if position, ok := t.ReadLastPosition(min(txid, maxTxid)); ok && position.Txid == txid {
			positions = append(positions, position)
		}
	}
	return positions
}
