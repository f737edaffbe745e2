package layer

import (
	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Digest is a sum over patches, their hashes and transactions. It depends neither on their
// order nor on any encoding, so it compares the input of a layer with its decoded blocks.
type Digest uint64

func (d *Digest) addPatch(page uint32, txid chain.Txid, data []byte) {
	*d += Digest(computeWeight(computeWeight(uint64(page))+uint64(txid)) * computeWeight(xxh3.Hash(data)))
}

// addHashes is linear in tag, so the result is the same however patches are grouped into runs.
func (d *Digest) addHashes(page uint32, firstTxid chain.Txid, tag, previousHash uint64) {
	*d += Digest(computeWeight(uint64(page)) * (tag + computeTag(^firstTxid, previousHash)))
}

// AddRecord adds the patches of record, and its transaction if it is the final part.
func (d *Digest) AddRecord(record chain.Record) {
	for _, change := range record.Patches {
		d.addPatch(change.Page, record.Txid, change.Data)
		d.addHashes(change.Page, record.Txid, computeTag(record.Txid, change.HashDelta), change.PreviousHash)
	}
	if record.Final {
		d.AddTransaction(Transaction{Position: record.Position, TruncatedHash: record.TruncatedHash, Summary: record.Summary})
	}
}

// AddRun adds the patches of run.
func (d *Digest) AddRun(run Run) {
	for _, change := range run.Patches {
		d.addPatch(run.Page, change.Txid, change.Data)
	}
	d.addHashes(run.Page, run.GetFirstTxid(), run.Tag, run.PreviousHash)
}

// AddTransaction adds transaction without its patches.
func (d *Digest) AddTransaction(transaction Transaction) {
	var buffer [64]byte
	hash := xxh3.HashSeed(chain.AppendPosition(buffer[:0], transaction.Position), transaction.TruncatedHash)
	*d += Digest(xxh3.HashStringSeed(transaction.Summary.Changes, hash+uint64(transaction.Summary.PageCount)))
}
