package pack

import "bilberry.dev/bilberry/internal/base/chain"

// Removal records that the seal of an epoch took the log copies of removed nodes for empty.
// It holds every acknowledged transaction unless one of the other disks was faulty too.
type Removal struct {
	Epoch uint64 `json:"epoch"`
	// EndOffset is the end of the log at which the epoch was sealed.
	EndOffset uint64   `json:"end_offset"`
	Nodes     []string `json:"nodes"`
}

// FindUnprovedEnd returns the end of the log of epoch, if a copy that returns may have acknowledged commits beyond it.
func (x *Index) FindUnprovedEnd(epoch uint64) (endOffset uint64, found bool) {
	if loss := x.FindLoss(epoch); loss != nil {
		return loss.EndOffset, true
	}
	for _, removal := range x.Removals {
		if removal.Epoch == epoch {
			return removal.EndOffset, true
		}
	}
	return 0, false
}

func appendRemoval(buffer []byte, removal Removal) []byte {
	return appendList(chain.AppendUvarints(buffer, removal.Epoch, removal.EndOffset), removal.Nodes, chain.AppendString)
}

func readRemoval(decoder *chain.Decoder) Removal {
	return Removal{
		Epoch: decoder.ReadUvarint(), EndOffset: decoder.ReadUvarint(),
		Nodes: readList(decoder, 1, (*chain.Decoder).ReadString),
	}
}
