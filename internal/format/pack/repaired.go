package pack

import (
	"bytes"

	"bilberry.dev/bilberry/internal/base/chain"
)

// repairMagic starts the trailer of a pack that has lost its directory, and whose pieces were written again.
const repairMagic = "BBRP"

// AppendRepairTrailer distinguishes body from a truncated pack. Decode still fails for the result.
func AppendRepairTrailer(body []byte) []byte {
	body = append(body, repairMagic...)
	return chain.HashBytes(body).Append(body)
}

// CutRepairTrailer is the inverse of AppendRepairTrailer. Without a valid trailer, it returns encoded and false.
func CutRepairTrailer(encoded []byte) (body []byte, isRepaired bool) {
	end := len(encoded) - chain.ChecksumSize
	if end < 0 || !bytes.HasSuffix(encoded[:end], []byte(repairMagic)) || chain.HashBytes(encoded[:end]) != chain.DecodeChecksum(encoded[end:]) {
		return encoded, false
	}
	return encoded[:end-len(repairMagic)], true
}
