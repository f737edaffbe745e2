package segmentstore

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// layerPart is what one object shows of its layer.
type layerPart struct {
	object  chain.ObjectRef
	content blockContent
	// index is nil unless the object is the layer's last. summary then has its size and checksum.
	index   *layer.Index
	summary layer.Summary
}

// DescribeLayers returns a reference of level 1 to each complete layer whose objects are among keys, for
// a caller that has lost the references. It reads every byte, and skips what is damaged or is not a layer.
func DescribeLayers(ctx context.Context, store objectstore.Store, keys []string) (refs []segment.Ref, _ error) {
	var parts []layerPart
	for _, key := range keys {
		var part layerPart
		_, err := objectstore.GetValidated(ctx, store, key, func(data []byte) (err error) {
			part, err = decodePart(key, data)
			return err
		})
		if err == nil {
			parts = append(parts, part)
		} else if !failure.IsDamage(err) {
			return nil, err
		}
	}
	for _, part := range parts {
		if part.index == nil {
			continue
		}
		if ref, isComplete := assembleLayer(part, parts); isComplete {
			refs = append(refs, ref)
		}
	}
	return refs, nil
}

func decodePart(key string, data []byte) (part layerPart, err error) {
	var rawIndex []byte
	for rest := data; len(rest) > 0; {
		parsed, err := block.Parse(rest)
		if err == nil && (parsed.Kind == block.LayerIndex || part.summary.IndexSize > 0) {
			part.summary.IndexSize += int64(parsed.Size)
			rawIndex, err = parsed.AppendPayload(rawIndex)
		}
		if err != nil {
			return part, err
		}
		rest = rest[parsed.Size:]
	}
	indexOffset := len(data) - int(part.summary.IndexSize)
	part.object, part.summary.IndexChecksum = chain.NewObjectRef(key, data), xxh3.Hash(rawIndex)
	if part.content, err = decodeContent(data[:indexOffset]); err == nil && indexOffset < len(data) {
		part.index, _, err = layer.DecodeIndex(data[indexOffset:], part.summary.IndexChecksum)
	}
	return part, err
}

// assembleLayer orders the parts whose blocks are those that the index of last describes.
func assembleLayer(last layerPart, parts []layerPart) (ref segment.Ref, isComplete bool) {
	var content blockContent
	for !isComplete {
		blocks, table := last.index.Blocks[len(content.index.Blocks):], last.index.Table[len(content.index.Table):]
		isNext := func(part layerPart) bool {
			found := part.content.index
			expected := layer.Index{
				Blocks: blocks[:min(len(blocks), len(found.Blocks))], Table: table[:min(len(table), len(found.Table))],
			}
			return found.Equal(&expected) && (len(found.Table) == 0 || len(found.Blocks) == len(blocks))
		}
		next := last
		if isComplete = last.content.index.Equal(&layer.Index{Blocks: blocks, Table: table}); !isComplete {
			index := slices.IndexFunc(parts, func(part layerPart) bool {
				return part.index == nil && part.object.Size > 0 && isNext(part)
			})
			if index < 0 {
				return segment.Ref{}, false
			}
			next = parts[index]
		}
		content.extend(next.content)
		ref.Objects = append(ref.Objects, next.object)
	}
	objects := ref.Objects
	ref = content.describeLayer(1, last.summary)
	ref.Objects = objects
	return ref, true
}
