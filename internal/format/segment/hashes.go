package segment

import (
	"encoding/binary"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/patch"
)

// AppendHashes appends the hashes of a record that has them, as history blocks and log entries store them.
func AppendHashes(buffer []byte, record *chain.Record) []byte {
	for _, change := range record.Patches {
		if buffer = binary.BigEndian.AppendUint64(buffer, change.HashDelta); patch.IgnoresPrevious(change.Data) {
			buffer = binary.AppendUvarint(buffer, change.PreviousHash) // It is 0 for most images, which are new pages.
		}
	}
	if record.Final {
		buffer = binary.AppendUvarint(buffer, record.TruncatedHash)
	}
	return buffer
}

// ReadHashes adds what AppendHashes wrote to record, whose other fields are set.
func ReadHashes(decoder *chain.Decoder, record *chain.Record) {
	for index := range record.Patches {
		change := &record.Patches[index]
		if change.HashDelta = decoder.ReadUint64(); patch.IgnoresPrevious(change.Data) {
			change.PreviousHash = decoder.ReadUvarint()
		}
	}
	if record.HasHashes = true; record.Final {
		record.TruncatedHash = decoder.ReadUvarint()
	}
}
