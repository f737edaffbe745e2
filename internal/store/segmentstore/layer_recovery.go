package segmentstore

import (
	"context"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// minParityBlockCount is the number of blocks from which a merged layer has a parity. That is then under 2% of it.
const minParityBlockCount = 128

// RecoverBlocks reads all of l, and returns a Layer whose reads take its damaged blocks from the parity.
// It returns the damage if the layer has no parity, or more damaged blocks than that can recover.
func (l *Layer) RecoverBlocks(ctx context.Context, store objectstore.Store) (*Layer, error) {
	var parity layer.Parity
	span := getIndexSpan(l.Ref)
	err := objectstore.ReadRangeVerified(ctx, store, span.Key, span.Offset, make([]byte, span.Size),
		func(data []byte) (err error) {
			parity, err = layer.DecodeParity(data)
			return err
		})
	if err != nil {
		return nil, err
	}
	var damagedIndexes []int
	for objectIndex, object := range l.Ref.Objects {
		stored, err := objectstore.GetValidated(ctx, store, object.Key, object.CheckContent)
		if err != nil && !failure.IsDamage(objectstore.ClassifyReadError(object.Key, err)) {
			return nil, err
		}
		for blockIndex, data := range l.splitObject(objectIndex, stored.Data) {
			if _, err := l.parseBlock(blockIndex, data); err != nil {
				damagedIndexes = append(damagedIndexes, blockIndex)
			} else {
				parity.AddBlock(blockIndex, data)
			}
		}
	}
	recovered := *l
	recovered.recoveredBlocks = map[int][]byte{}
	for _, blockIndex := range damagedIndexes {
		recovered.recoveredBlocks[blockIndex] = parity.GetBlock(blockIndex)
		if _, err := recovered.parseBlock(blockIndex, nil); err != nil {
			key, _ := l.LocateBlock(blockIndex)
			return nil, failure.NewCorrupt(key, err)
		}
	}
	return &recovered, nil
}
