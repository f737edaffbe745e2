package lastcopy

import (
	"bytes"
	"encoding/binary"
	"path"
	"strings"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
)

// The register layout is in store/register/doc.go. Package register cannot
// decode it for the oracle, because its reads wait and retry on damage.
const (
	registerMagic          = "BBRG"
	registerRevisionOffset = 8
	registerHeaderSize     = 40
)

// object is one content of a key. Each way to read it runs at most once.
type object struct {
	etag string
	data []byte

	getChecksum func() chain.Checksum
	// getBlockSizes maps the offset of each intact block to its size.
	getBlockSizes func() map[int64]int64
	// The remaining functions return a zero value unless the object is an intact one of their kind.
	getPack     func() *pack.Pack
	getRevision func() uint64
	getManifest func() *manifest.Manifest
}

func newObject(etag string, data []byte) *object {
	o := &object{etag: etag, data: data}
	o.getChecksum = sync.OnceValue(func() chain.Checksum { return chain.HashBytes(data) })
	o.getBlockSizes = sync.OnceValue(func() map[int64]int64 { return findBlocks(data) })
	o.getRevision = sync.OnceValue(func() uint64 { return decodeRevision(data) })
	o.getPack = sync.OnceValue(func() *pack.Pack {
		directory, _ := pack.Decode(data) // It returns the directory if only the data is damaged.
		return directory
	})
	o.getManifest = sync.OnceValue(func() *manifest.Manifest {
		if o.getRevision() == 0 {
			return nil
		}
		decoded, err := manifest.Decode(data[registerHeaderSize : len(data)-chain.ChecksumSize])
		if err != nil {
			return nil
		}
		return decoded
	})
	return o
}

// DecodeManifest returns nil unless content is an intact copy of a manifest, and key is that of one.
func DecodeManifest(key string, content []byte) *manifest.Manifest {
	if path.Base(getRegisterKey(key)) != "manifest" {
		return nil
	}
	return newObject("", content).getManifest()
}

// absentObject stands for a key that is missing or unreadable.
var absentObject = newObject("", nil)

func findBlocks(data []byte) map[int64]int64 {
	sizes := map[int64]int64{}
	for offset := 0; ; {
		distance := bytes.Index(data[offset:], []byte(block.Magic))
		if distance < 0 {
			return sizes
		}
		offset += distance
		if parsed, err := block.Parse(data[offset:]); err == nil {
			sizes[int64(offset)] = int64(parsed.Size)
			offset += parsed.Size
		} else {
			offset++
		}
	}
}

func decodeRevision(data []byte) uint64 {
	end := len(data) - chain.ChecksumSize
	if end < registerHeaderSize || !bytes.HasPrefix(data, []byte(registerMagic)) {
		return 0
	}
	if chain.HashBytes(data[:end]) != chain.DecodeChecksum(data[end:]) {
		return 0
	}
	return binary.LittleEndian.Uint64(data[registerRevisionOffset:])
}

func (o *object) matchesRef(ref chain.ObjectRef) bool { return o.getChecksum() == ref.Checksum }

// hasIntactBlocks reports whether intact blocks fill the range from start to end.
func (o *object) hasIntactBlocks(start, end int64) bool {
	for start < end {
		size := o.getBlockSizes()[start]
		if size == 0 {
			return false
		}
		start += size
	}
	return true
}

// getRegisterKey returns the key of the register of which key is a copy, or "".
func getRegisterKey(key string) string {
	registerKey := strings.TrimSuffix(key, path.Ext(key))
	if name := path.Base(registerKey); name == "manifest" || name == "index" {
		return registerKey
	}
	return ""
}

func isPackKey(key string) bool { return path.Base(path.Dir(key)) == "packs" }

// bucket is a state of the store, by key.
type bucket map[string]*object

func (b bucket) getObject(key string) *object {
	if found := b[key]; found != nil {
		return found
	}
	return absentObject
}

// findNewestCopy returns the copy of a register that a reader uses, or absentObject.
func (b bucket) findNewestCopy(registerKey string) *object {
	first, second := b.getObject(registerKey+".0"), b.getObject(registerKey+".1")
	switch {
	case first.getRevision() > second.getRevision():
		return first
	case second.getRevision() > 0:
		return second
	}
	return absentObject
}
