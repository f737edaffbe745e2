package segment

import (
	"crypto/rand"
	"fmt"
	"path"
	"strconv"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/layer"
)

// patchCost is the fixed work of replaying one patch, as the number of
// snapshot bytes that a restore produces in the same CPU time.
const patchCost = 256

// Ref references a stored segment: the whole transactions FirstTxid to Last.Txid.
type Ref struct {
	Level     int            `json:"level"`
	FirstTxid chain.Txid     `json:"first_txid"`
	FirstTime chain.Time     `json:"first_time"`
	Last      chain.Position `json:"last"`
	// Objects hold the segment in order. A bulk transaction spans several.
	Objects []chain.ObjectRef `json:"objects"`
	// Layer is set if the transactions are stored in page order. History and Merged are zero then.
	Layer layer.Summary `json:"layer,omitzero"`
	// History holds every transaction in txid order. It starts the concatenation of Objects.
	History Section `json:"history,omitzero"`
	// Merged follows History and holds one composed patch per page. Only earlier releases wrote it.
	Merged Section `json:"merged,omitzero"`
}

// Section describes consecutive record blocks and the directory block after them.
type Section struct {
	// Size is the stored size of the record blocks, and RawBytes their uncompressed size.
	Size          int64 `json:"size"`
	DirectorySize int64 `json:"directory_size"`
	RawBytes      int64 `json:"raw_bytes"`
	PatchCount    int64 `json:"patch_count"`
	// HasHashes is set if every record has its hashes, so that layers can replace the section.
	HasHashes bool `json:"hashes,omitempty"`
}

// ReplayCost estimates the work of replaying s, in uncompressed snapshot bytes.
func (s Section) ReplayCost() int64 { return s.RawBytes + patchCost*s.PatchCount }

// IsLayer reports whether the segment is stored in page order.
func (r Ref) IsLayer() bool { return r.Layer.IndexSize > 0 }

// HasMerged reports whether the segment has a merged section.
func (r Ref) HasMerged() bool { return r.Merged.Size > 0 }

// ReplayCost is the ReplayCost of the section that a restore beyond the segment reads.
func (r Ref) ReplayCost() int64 {
	if r.IsLayer() {
		return r.Layer.RawBytes + patchCost*r.Layer.PatchCount
	}
	if r.HasMerged() {
		return r.Merged.ReplayCost()
	}
	return r.History.ReplayCost()
}

// StoredBytes returns the total size of the segment's objects.
func (r Ref) StoredBytes() int64 {
	var total int64
	for _, object := range r.Objects {
		total += object.Size
	}
	return total
}

// NewKey returns a unique key for an object of the segment that starts at firstTxid.
func NewKey(tenant chain.TenantID, firstTxid chain.Txid) string {
	return fmt.Sprintf("%ssegments/%020d-%s", tenant.KeyPrefix(), firstTxid, strings.ToLower(rand.Text()[:16]))
}

// ParseKey returns the first txid of the segment to which the object at key belongs.
func ParseKey(key string) (firstTxid chain.Txid, ok bool) {
	directory, name := path.Split(key)
	digits, _, hasSuffix := strings.Cut(name, "-")
	txid, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || !hasSuffix || !strings.HasSuffix(directory, "/segments/") {
		return 0, false
	}
	return chain.Txid(txid), true
}
